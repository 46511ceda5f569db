//! Endpoints on real sockets, in network namespaces.

use std::collections::HashSet;
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use tframe::{Config, Delivery, Destination, DeviceChoice, Endpoint, PathKind, PeerEvent, Poller};
use tframe_io::ring::{RingLink, Side};
use tframe_lab::namespace;

use crate::support::*;

fn wait_for_path(endpoint: &Endpoint, path: PathKind) {
    wait_until(&format!("every path is {path:?}"), || {
        let peers = endpoint.get_status().peers;
        !peers.is_empty()
            && peers
                .iter()
                .all(|peer| peer.path.as_deref() == Some(path.as_str()))
    });
}

/// Echoes messages of every size over `path`, and returns the pair with its server still running.
pub fn check_traffic(pair: Pair, path: PathKind) -> Pair {
    let pair = pair.connect();
    spawn_echo_server(&pair.server);
    wait_for_path(&pair.client, path);
    check_echoes(
        &pair.client,
        pair.address,
        MIXED_LENGTHS.into_iter().chain(200..1200),
    );
    let status = pair.client.get_status();
    assert_eq!(
        status.sum_counter("bytes_sent") > 4 << 20,
        path == PathKind::Framed
    );
    pair
}

#[test]
fn ipv4_is_framed_on_each_device() {
    if !namespace::isolate_test() {
        return;
    }
    for device in [DeviceChoice::Auto, DeviceChoice::Packet] {
        let hosts = Hosts::create(IPV4_ADDRESSES, 1500, 1);
        check_traffic(
            hosts.bind_pair(&Config {
                device,
                ..Config::default()
            }),
            PathKind::Framed,
        );
    }
}

#[test]
fn ipv6_is_framed_and_has_fallback() {
    if !namespace::isolate_test() {
        return;
    }
    let hosts = Hosts::create(["2001:db8::1", "2001:db8::2"], 1500, 1);
    let pair = check_traffic(hosts.bind_pair(&Config::default()), PathKind::Framed);
    check_echoes(
        &hosts.bind(0, 0, &create_tcp_config()),
        pair.address,
        MIXED_LENGTHS,
    );
}

#[test]
fn jumbo_frames_carry_larger_segments() {
    if !namespace::isolate_test() {
        return;
    }
    let hosts = Hosts::create(IPV4_ADDRESSES, 9000, 1);
    let pair = check_traffic(hosts.bind_pair(&Config::default()), PathKind::Framed);
    assert!(pair.client.get_status().peers[0].segment_size > 8000);
}

#[test]
fn endpoints_on_one_host_are_framed() {
    if !namespace::isolate_test() {
        return;
    }
    let hosts = Hosts::create(IPV4_ADDRESSES, 1500, 1);
    let config = Config::default();
    check_traffic(
        Pair::new(hosts.bind(0, 0, &config), hosts.bind(0, 0, &config)),
        PathKind::Framed,
    );
    let [client, server] = [(); 2].map(|()| Endpoint::bind("127.0.0.1:0", &config).unwrap());
    check_traffic(Pair::new(client, server), PathKind::Framed);
}

#[test]
fn ring_carries_framed_traffic() {
    if !namespace::isolate_test() {
        return;
    }
    let hosts = Hosts::create(IPV4_ADDRESSES, 1500, 1);
    let link = RingLink::create(1, 1).unwrap();
    let [client, server] = [(0, Side::Host), (1, Side::Network)].map(|(index, side)| {
        let address = (hosts.addresses[index], 7000);
        let bind = || {
            Endpoint::start(Poller::bind_ring(
                address,
                &Config::default(),
                &link.get_path(),
                side,
            )?)
        };
        hosts.run(index, bind).unwrap()
    });
    assert_eq!(
        check_traffic(Pair::new(client, server), PathKind::Framed)
            .client
            .get_info()
            .device,
        "ring"
    );
}

#[test]
fn tcp_only_endpoints_need_no_privileges() {
    let [client, server] =
        [(); 2].map(|()| Endpoint::bind("127.0.0.1:0", &create_tcp_config()).unwrap());
    let pair = check_traffic(Pair::new(client, server), PathKind::Tcp);
    pair.server.shut_down_blocking(TIMEOUT);
}

#[test]
fn framed_endpoint_reaches_a_tcp_only_one() {
    if !namespace::isolate_test() {
        return;
    }
    let hosts = Hosts::create(IPV4_ADDRESSES, 1500, 1);
    let pair = Pair::new(
        hosts.bind(0, 0, &Config::default()),
        hosts.bind(1, 0, &create_tcp_config()),
    );
    check_traffic(pair, PathKind::Tcp);
}

#[test]
fn endpoint_listens_only_on_its_address_and_answers_health_checks() {
    if !namespace::isolate_test() {
        return;
    }
    let endpoint = Endpoint::bind("127.0.0.1:7000", &Config::default()).unwrap();
    assert!(TcpStream::connect(endpoint.get_info().address).is_ok());
    assert!(TcpStream::connect("127.0.0.2:7000").is_err());
}

#[test]
fn peers_outside_the_allowed_subnets_are_refused() {
    if !namespace::isolate_test() {
        return;
    }
    let config = Config {
        allowed_subnets: vec!["127.0.0.0/30".parse().unwrap()],
        ..Config::default()
    };
    let server = Endpoint::bind("127.0.0.1:0", &config).unwrap();
    let pair = Pair::new(Endpoint::bind("127.0.0.2:0", &config).unwrap(), server).connect();
    for config in [Config::default(), create_tcp_config()] {
        let outsider = Endpoint::bind("127.0.0.9:0", &config)
            .unwrap()
            .with_timeout(Duration::from_secs(1));
        assert_eq!(
            outsider
                .send(pair.address, b"")
                .unwrap()
                .wait()
                .unwrap_err()
                .delivery,
            Delivery::No
        );
    }
    assert!(pair.server.try_recv().is_none());
    assert!(pair.server.get_status().sum_counter("dropped_handshake") > 0);
}

#[test]
fn forced_tcp_moves_a_loaded_session_and_reports_it() {
    if !namespace::isolate_test() {
        return;
    }
    let hosts = Hosts::create(IPV4_ADDRESSES, 1500, 2);
    let Pair {
        client,
        address,
        server: _server,
    } = check_traffic(
        hosts.bind_pair(&Config {
            engines: 2,
            ..Config::default()
        }),
        PathKind::Framed,
    );
    let mut changes = client.subscribe_to_peers();
    thread::scope(|scope| {
        let switcher = scope.spawn(|| {
            for destination in [Some(Destination::Address(address)), None] {
                for (forced, path, event) in [
                    (true, PathKind::Tcp, PeerEvent::Fallback),
                    (false, PathKind::Framed, PeerEvent::Recovered),
                ] {
                    client.set_forced_tcp(destination, forced);
                    wait_for_path(&client, path);
                    wait_until("the change is reported", || {
                        changes.try_recv().is_ok_and(|change| change.event == event)
                    });
                }
            }
        });
        let lengths = (0..).map(|index| if index % 100 == 0 { 300_000 } else { 700 });
        check_echoes(
            &client,
            address,
            lengths.take_while(|_| !switcher.is_finished()),
        );
    });
}

#[test]
fn several_engines_share_the_peers() {
    if !namespace::isolate_test() {
        return;
    }
    for (port, config) in [(7000, Config::default()), (7001, create_tcp_config())] {
        let hosts = Hosts::create(IPV4_ADDRESSES, 1500, 4);
        let server = hosts.bind(
            1,
            port,
            &Config {
                engines: 4,
                ..config.clone()
            },
        );
        let address = server.get_info().address;
        let echo_server = spawn_echo_server(&server);
        let clients = [(); 12].map(|()| hosts.bind(0, 0, &config));
        thread::scope(|scope| {
            for client in &clients {
                scope.spawn(move || check_echoes(client, address, (0..2000).chain([200_000])));
            }
        });
        let status = server.get_status();
        // A peer has one entry per subflow.
        let names: HashSet<_> = status
            .peers
            .iter()
            .filter_map(|peer| peer.name.as_ref())
            .collect();
        assert_eq!(names.len(), clients.len());
        assert!(
            status
                .engines
                .iter()
                .filter(|engine| engine.peer_count > 0)
                .count()
                > 1
        );
        server.shut_down_blocking(TIMEOUT);
        assert_eq!(echo_server.join().unwrap(), clients.len() * 2001);
    }
}

#[test]
fn route_changes_are_followed() {
    if !namespace::isolate_test() {
        return;
    }
    let hosts = Hosts::create(IPV4_ADDRESSES, 1500, 1);
    let routed_address = "198.51.100.2".parse().unwrap();
    let set_gateway = |gateway: &str| {
        hosts.run(0, || {
            namespace::add_route("eth0", routed_address, 32, Some(gateway.parse().unwrap()))
                .unwrap()
        });
    };
    set_gateway("192.0.2.2");
    let server = hosts.run(1, || {
        namespace::add_address("eth0", routed_address, 32).unwrap();
        Endpoint::bind((routed_address, 7000), &Config::default()).unwrap()
    });
    let pair = check_traffic(
        Pair::new(hosts.bind(0, 0, &Config::default()), server),
        PathKind::Framed,
    );

    set_gateway("192.0.2.99");
    let short_timeout = pair.client.with_timeout(Duration::from_millis(500));
    wait_until("the absent gateway fails a call", || {
        short_timeout
            .call(pair.address, b"")
            .unwrap()
            .wait()
            .is_err()
    });
    set_gateway("192.0.2.2");
    wait_until("a call succeeds", || {
        short_timeout
            .call(pair.address, b"")
            .unwrap()
            .wait()
            .is_ok()
    });
    wait_for_path(&pair.client, PathKind::Framed);
    check_echoes(&pair.client, pair.address, MIXED_LENGTHS);
}

#[test]
fn neighbour_changes_are_followed() {
    if !namespace::isolate_test() {
        return;
    }
    let hosts = Hosts::create(IPV4_ADDRESSES, 1500, 1);
    let pair = check_traffic(hosts.bind_pair(&Config::default()), PathKind::Framed);
    hosts.run(1, || {
        std::fs::write("/proc/sys/net/ipv4/conf/eth0/arp_notify", "1").unwrap();
        namespace::set_hardware_address("eth0", [2, 0, 0, 0, 0, 7]).unwrap();
    });
    check_echoes(&pair.client, pair.address, MIXED_LENGTHS);
    wait_for_path(&pair.client, PathKind::Framed);
    let sent_bytes = pair.client.get_status().sum_counter("bytes_sent");
    check_echoes(&pair.client, pair.address, MIXED_LENGTHS);
    assert!(pair.client.get_status().sum_counter("bytes_sent") > sent_bytes + (4 << 20));
}

#[test]
fn endpoint_starts_spare_engines_unless_their_number_is_set() {
    let hosts = Hosts::create(IPV4_ADDRESSES, 1500, 1);
    let default_count = (thread::available_parallelism().unwrap().get() / 2).clamp(1, 4);
    for (text, expected_count) in [
        ("", default_count),
        ("engines = 1", 1),
        ("busy_poll = true", 1),
        ("max_engines = 3", 3),
    ] {
        let config = Config::parse(text).unwrap();
        assert_eq!(
            hosts.bind(0, 0, &config).get_status().engines.len(),
            expected_count,
            "{text}"
        );
        assert_eq!(
            hosts
                .run(0, || Poller::bind((hosts.addresses[0], 0), &config))
                .unwrap()
                .len(),
            1
        );
    }
}

#[test]
fn client_binds_the_address_that_routes_to_its_server() {
    let (hosts, config) = (Hosts::create(IPV4_ADDRESSES, 1500, 1), Config::default());
    let server = hosts.bind(1, 7000, &config);
    let address = server.get_info().address;
    let client = hosts.run(0, || Endpoint::bind_client(address, &config).unwrap());
    assert_eq!(client.get_info().address.ip(), hosts.addresses[0]);
    Pair::new(client, server).connect();

    let result = hosts.run(0, || Endpoint::bind_client("198.51.100.1:7000", &config));
    assert!(matches!(result, Err(tframe::BindError::NoRoute { .. })));
}

#[test]
fn caller_that_ends_without_a_shutdown_has_its_request_cancelled() {
    for (config, is_loopback) in [
        (Config::default(), false),
        (Config::default(), true),
        (create_tcp_config(), false),
    ] {
        let mut hosts = Hosts::create(IPV4_ADDRESSES, 1500, 1);
        if is_loopback {
            hosts.addresses[0] = std::net::Ipv4Addr::LOCALHOST.into();
            hosts.run(0, || namespace::set_link_up("lo", 65_536).unwrap());
        }
        let server = hosts.bind(usize::from(!is_loopback), 7000, &config);
        let mut changes = server.subscribe_to_peers();
        let mut caller = hosts.run(0, || {
            Poller::bind((hosts.addresses[0], 0), &config)
                .unwrap()
                .remove(0)
        });
        let options = tframe::SendOptions {
            tag: 0,
            timeout_ns: 3_600_000_000_000,
        };
        caller
            .call(server.get_info().address, b"", options)
            .unwrap();
        let request = hosts.run(0, || {
            loop {
                caller.wait(Some(Duration::from_millis(1)));
                if let Some(request) = server.try_recv() {
                    break request;
                }
            }
        });
        // A slow exit may send no reset, so the server must have found by then that its dials pass.
        let exit_time = std::time::Instant::now() + Duration::from_secs(1);
        hosts.run(0, || {
            while std::time::Instant::now() < exit_time {
                caller.wait(Some(Duration::from_millis(10)));
            }
        });
        drop(caller);
        let start = std::time::Instant::now();
        wait_until("the request is cancelled", || server.is_cancelled(&request));
        println!("cancelled after {:?}", start.elapsed());
        // The keepalive of an idle session and the silence timeout are longer.
        assert!(start.elapsed() < Duration::from_secs(10));
        wait_until("the caller is reported", || {
            changes
                .try_recv()
                .is_ok_and(|change| change.event == PeerEvent::Disconnected)
        });
    }
}
