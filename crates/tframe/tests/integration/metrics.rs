//! Status snapshots and the HTTP listener.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use tframe::{Config, EndpointStatus, MemoryNetwork};

use crate::support::*;

const UNUSUAL_NAME: &str = "a\"} 1\n\\b\u{1b}";

pub fn exchange(address: SocketAddr, request: &str) -> String {
    let mut connection = TcpStream::connect(address).unwrap();
    connection.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    connection.read_to_string(&mut response).unwrap();
    response
}

fn fetch_body(address: SocketAddr, path: &str) -> String {
    let response = exchange(
        address,
        &format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n"),
    );
    assert!(response.starts_with("HTTP/1.1 200 OK"), "{response}");
    response.split_once("\r\n\r\n").unwrap().1.into()
}

fn start_pair() -> (Pair, SocketAddr) {
    let network = MemoryNetwork::new();
    let create_config = |suffix| Config {
        name: Some(format!("{UNUSUAL_NAME}{suffix}")),
        metrics_address: Some("127.0.0.1:0".parse().unwrap()),
        ..Config::default()
    };
    let client = bind_in_memory(&network, "192.0.2.1:7000", &create_config(1));
    let metrics_address = client.get_info().metrics_address.unwrap();
    let server = bind_in_memory(&network, "192.0.2.2:7000", &create_config(2));
    (Pair::new(client, server).connect(), metrics_address)
}

#[test]
fn status_lists_peers_and_load() {
    let (_pair, address) = start_pair();
    let status: EndpointStatus = serde_json::from_str(&fetch_body(address, "/status")).unwrap();
    assert_eq!(status.sum_counter("messages_confirmed"), 1);
    assert_eq!(status.peers[0].name, Some(format!("{UNUSUAL_NAME}2")));
    assert_eq!(status.peers[0].path.as_deref(), Some("framed"));
    assert!((1..status.uptime_ns).contains(&status.engines[0].busy_ns));
}

#[test]
fn metrics_escape_the_name_and_count_messages() {
    let (_pair, address) = start_pair();
    let body = fetch_body(address, "/metrics?unused=1");
    assert!(
        body.contains("tframe_info{name=\"a\\\"} 1\\n\\\\b\u{fffd}1\","),
        "{body}"
    );
    for expected in [
        r#"tframe_messages_confirmed_total{engine="0"} 1"#,
        r#"tframe_dropped_total{engine="0",reason="malformed"} 0"#,
        r#"tframe_latency_seconds_bucket{engine="0",size="short",le="+Inf"} 1"#,
    ] {
        assert!(
            body.lines().any(|line| line == expected),
            "{expected} is missing from {body}"
        );
    }
    assert!(
        body.lines()
            .all(|line| line.starts_with("# ") || line.starts_with("tframe_"))
    );
}

#[test]
fn listener_survives_bad_clients_and_closes_with_the_endpoint() {
    let (pair, address) = start_pair();
    let _silent_client = TcpStream::connect(address).unwrap();
    assert!(exchange(address, "\u{1}\r\n\r\n").starts_with("HTTP/1.1 400"));
    assert!(exchange(address, "GET /other HTTP/1.0\r\n\r\n").starts_with("HTTP/1.1 404"));
    fetch_body(address, "/status");
    drop(pair);
    assert!(TcpStream::connect(address).is_err());
}

#[test]
fn head_request_gets_the_headers_of_a_get_request() {
    let (_pair, address) = start_pair();
    let [head, get] = ["HEAD", "GET"]
        .map(|method| exchange(address, &format!("{method} /health HTTP/1.0\r\n\r\n")));
    assert_eq!(head + "ok\n", get);
}

#[test]
fn silent_connections_do_not_delay_a_request() {
    let (_pair, address) = start_pair();
    let silent_clients: Vec<_> = (0..100)
        .map(|_| TcpStream::connect(address).unwrap())
        .collect();
    // One second for each of the silent clients would exceed this timeout.
    let mut connection = TcpStream::connect(address).unwrap();
    connection.set_read_timeout(Some(TIMEOUT)).unwrap();
    connection
        .write_all(b"GET /health HTTP/1.0\r\n\r\n")
        .unwrap();
    let mut response = String::new();
    connection.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 200 OK"), "{response}");
    drop(silent_clients);
}
