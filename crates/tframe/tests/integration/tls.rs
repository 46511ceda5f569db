//! TLS through the library's own settings. `checker/tests/test_tls.py` has the real networks.

use tframe::{BindError, Config, FailureReason, MemoryNetwork};
use tframe_tls::{Issuer, KeyType};

const PRINCIPALS: [&str; 2] = ["spiffe://example.org/client", "spiffe://example.org/server"];

#[test]
fn endpoints_see_principals_refuse_plaintext_and_print_no_key() {
    let (issuer, network) = (Issuer::new(KeyType::P256), MemoryNetwork::new());
    let directories = PRINCIPALS.map(|_| tempfile::tempdir().unwrap());
    let configs = [0, 1].map(|index| Config {
        tls: Some(
            issuer
                .write_files(PRINCIPALS[index], directories[index].path())
                .unwrap(),
        ),
        ..Config::default()
    });
    let client = network.bind_endpoint("192.0.2.1:0", &configs[0]).unwrap();
    let server = network.bind_endpoint("192.0.2.2:0", &configs[1]).unwrap();
    let stranger = network
        .bind_endpoint("192.0.2.3:0", &Config::default())
        .unwrap();
    let address = server.get_info().address;

    let failure = stranger
        .call(address, b"plain")
        .unwrap()
        .wait()
        .unwrap_err();
    assert_eq!(failure.reason, FailureReason::Unauthenticated);
    let call = client.call(address, b"ping").unwrap();
    let request = server.recv_blocking().unwrap();
    assert_eq!(request.from.principal.as_deref(), Some(PRINCIPALS[0]));
    server.reply(&request, b"pong").unwrap();
    assert_eq!(call.wait().unwrap(), "pong");

    let status = server.get_status();
    assert_eq!(status.tls.as_ref().unwrap().principal, PRINCIPALS[1]);
    let metrics = status.format_prometheus();
    assert!(
        metrics.contains("\ntframe_tls_expiry_timestamp_seconds{"),
        "{metrics}"
    );
    let output = format!("{:?} {status:?} {metrics}", configs[1]);
    let key = std::fs::read_to_string(&configs[1].tls.as_ref().unwrap().private_key).unwrap();
    assert!(key.lines().all(|line| !output.contains(line)));
}

#[test]
fn bind_needs_valid_files_that_prove_the_name() {
    let directory = tempfile::tempdir().unwrap();
    let tls = (Issuer::new(KeyType::P256).write_files(PRINCIPALS[0], directory.path())).unwrap();
    let bind_as = |name: &str| {
        let config = Config {
            name: Some(name.into()),
            tls: Some(tls.clone()),
            ..Config::default()
        };
        MemoryNetwork::new()
            .bind("192.0.2.1:7000", &config)
            .map(drop)
    };
    bind_as(&format!("{}#1", PRINCIPALS[0])).unwrap();
    let message = bind_as(PRINCIPALS[1]).unwrap_err().to_string();
    assert!(
        message.contains("certificate.pem\" does not prove the name"),
        "{message}"
    );
    std::fs::remove_file(&tls.trust_roots).unwrap();
    assert!(matches!(
        bind_as(PRINCIPALS[0]),
        Err(BindError::Credentials(_))
    ));
}
