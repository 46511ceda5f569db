//! The configuration file and the errors of a bind.

use tframe::{BindError, Config, DeviceChoice, Endpoint, MemoryNetwork, Poller};
use tframe_lab::namespace;

use crate::support::*;

#[test]
fn file_sets_every_key() {
    let config = Config::parse(
        r#"
        name = "shard-7"
        advertised_address = "198.51.100.1:7000"
        device = "xdp"
        engines = 2
        cores = [4, 5]
        link_gbps = 25
        busy_poll = true
        spin_us = 10
        short_dscp = 34
        allowed_subnets = ["192.0.2.0/24", "2001:db8::/32"]
        metrics_address = "127.0.0.1:9400"
        drop_capabilities = true
        [limits]
        flow_budget = 100
        "#,
    )
    .unwrap();
    assert_eq!(config.name.as_deref(), Some("shard-7"));
    assert_eq!(
        (config.device, config.link_gbps),
        (DeviceChoice::Xdp, Some(25.0))
    );
    assert_eq!(
        (config.cores, config.allowed_subnets.len()),
        (vec![4, 5], 2)
    );
    assert_eq!(
        (config.limits.flow_budget, config.limits.max_message_bytes),
        (100, 4 << 20)
    );
}

#[test]
fn errors_name_the_key_or_the_expected_value() {
    for (text, expected) in [
        ("engine = 2", "unknown field `engine`"),
        ("[limits]\nflows = 2", "unknown field `flows`"),
        ("engines = 0", "engines is 0; it must be from 1 to 64"),
        ("engines = \"two\"", "line 1"),
        ("name = \"\"", "length of name"),
        (
            "device = \"rdma\"",
            "expected one of `auto`, `packet`, `xdp`",
        ),
        ("link_gbps = nan", "link_gbps is NaN"),
        ("short_dscp = 64", "short_dscp is 64"),
        ("cores = [1, 2]", "one core per engine"),
        ("cores = [100000]", "cores is 100000"),
        ("tcp_only = true\ndevice = \"xdp\"", "remove either"),
        ("allowed_subnets = [\"192.0.2.1\"]", "allowed_subnets"),
        ("advertised_address = \"0.0.0.0:1\"", "that peers dial"),
        (
            "limits.max_message_bytes = 1000000000",
            "at least limits.max_message_bytes",
        ),
        ("limits.short_messages = 0", "limits.short_messages is 0"),
        ("\u{1b}[2J = 1", "\\u{1b}[2J"),
    ] {
        let message = Config::parse(text).unwrap_err().to_string();
        assert!(message.contains(expected), "{text:?} gave {message:?}");
    }
}

#[test]
fn file_saved_on_windows_loads_or_is_explained() {
    let path = format!(
        "{}/config-{}.toml",
        env!("CARGO_TARGET_TMPDIR"),
        std::process::id()
    );
    let text = "\u{feff}engines = 3\r\n\r\nname = \"é\"\r\n";
    std::fs::write(&path, text).unwrap();
    assert_eq!(Config::load(&path).unwrap().engines, 3);
    std::fs::write(
        &path,
        text.encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect::<Vec<_>>(),
    )
    .unwrap();
    assert!(
        Config::load(&path)
            .unwrap_err()
            .to_string()
            .contains("save it as UTF-8")
    );
    std::fs::remove_file(&path).unwrap();
    assert!(
        Config::load(&path)
            .unwrap_err()
            .to_string()
            .starts_with(&path)
    );
}

#[test]
fn default_name_and_incarnation_are_new_at_each_start() {
    let network = MemoryNetwork::new();
    let bind = |address| {
        network.bind(address, &Config::default()).unwrap()[0]
            .get_info()
            .clone()
    };
    let (first, second, other) = (
        bind("192.0.2.1:1"),
        bind("192.0.2.1:1"),
        bind("192.0.2.1:2"),
    );
    assert_ne!(first.name, second.name);
    assert_ne!(first.incarnation, second.incarnation);
    assert_ne!(first.name, other.name);
}

#[test]
fn unusable_addresses_and_cores_are_errors() {
    let config = create_tcp_config();
    let endpoint = Endpoint::bind("127.0.0.1:0", &config).unwrap();
    let address = endpoint.get_info().address;
    assert!(matches!(
        Poller::bind(address, &config),
        Err(BindError::AddressInUse(_))
    ));
    assert!(matches!(
        Poller::bind("0.0.0.0:0", &config),
        Err(BindError::NotUnicast(_))
    ));
    assert!(matches!(
        Poller::bind("127.0.0.1", &config),
        Err(BindError::Resolve(_))
    ));
    let with_metrics = Config {
        metrics_address: Some(address),
        ..config.clone()
    };
    assert!(matches!(
        Poller::bind("127.0.0.1:0", &with_metrics),
        Err(BindError::Metrics { .. })
    ));
    let with_core = Config {
        cores: vec![1023],
        ..config
    };
    assert!(matches!(
        Endpoint::bind("127.0.0.1:0", &with_core),
        Err(BindError::Core { core: 1023, .. })
    ));
}

#[test]
fn host_names_resolve_to_the_endpoints_ip_version() {
    let endpoint = Endpoint::bind("127.0.0.1:0", &create_tcp_config()).unwrap();
    let info = endpoint.get_info();
    assert_eq!(
        info.resolve_peer("localhost:7000").unwrap(),
        "127.0.0.1:7000".parse().unwrap()
    );
    assert!(info.resolve_peer("[::1]:7000").is_err());
}

#[test]
fn framing_survives_dropped_capabilities_and_a_later_bind_names_the_fix() {
    if !namespace::isolate_test() {
        return;
    }
    let client = Endpoint::bind("127.0.0.1:0", &Config::default()).unwrap();
    let config = Config {
        drop_capabilities: true,
        ..Config::default()
    };
    let pair = Pair::new(client, Endpoint::bind("127.0.0.1:0", &config).unwrap()).connect();
    wait_until("the session is framed", || {
        let engines = pair.server.get_status().engines;
        engines.iter().any(|engine| engine.framed_sessions == 1)
    });

    let message = Poller::bind("127.0.0.1:0", &config)
        .unwrap_err()
        .to_string();
    assert!(
        message.contains("CAP_NET_RAW") && message.contains("tcp_only"),
        "{message}"
    );
    Pair::new(
        Endpoint::bind("127.0.0.1:0", &create_tcp_config()).unwrap(),
        pair.server,
    )
    .connect();
}

#[test]
fn unavailable_core_of_a_later_engine_is_an_error() {
    let allowed_cores = rustix::thread::sched_getaffinity(None).unwrap();
    let allowed_core = (0..).find(|&core| allowed_cores.is_set(core)).unwrap();
    let config = Config {
        engines: 2,
        cores: vec![allowed_core, 1023],
        ..create_tcp_config()
    };
    let binder = std::thread::spawn(move || Endpoint::bind("127.0.0.1:0", &config));
    wait_until("the bind returns", || binder.is_finished());
    assert!(matches!(
        binder.join().unwrap(),
        Err(BindError::Core { core: 1023, .. })
    ));
}
