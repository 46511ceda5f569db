//! Port reservation and fallback streams.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};

use tframe_io::TunQueue;
use tframe_io::{Error, Ports, SequenceReader, close_stream};
use tframe_lab::namespace;
use tframe_proto::CloseMode;

use crate::support::*;

fn accept_blocking(ports: &Ports) -> (TcpStream, SocketAddr) {
    let (stream, remote) = wait_until(|| ports.accept_stream().unwrap());
    ports.prepare_stream(&stream, remote).unwrap();
    stream.set_nonblocking(false).unwrap();
    (stream, remote)
}

fn disable_kernel_option(name: &str) {
    std::fs::write(format!("/proc/sys/net/ipv4/{name}"), "0").unwrap();
}

#[test]
fn kernel_does_not_answer_framed_packets() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV4, 1500);
    let mut receiver = Host::open(IPV4[0]);
    let mut sender = peer.run(|| Host::open(IPV4[1])).unwrap();
    for port in [receiver.address.port(), receiver.ports.get_dial_ports()[0]] {
        let destination = (receiver.address.ip(), port).into();
        let create = |length, window, [syn, ack, psh, fin, rst]: [u8; 5]| {
            Segment::new(sender.address, destination, length).with_header(|header| {
                header.window_size = window;
                [header.syn, header.ack, header.psh, header.fin, header.rst] =
                    [syn, ack, psh, fin, rst].map(|flag| flag == 1);
            })
        };
        for segment in [
            create(0, 0x8000, [0, 1, 1, 0, 0]),
            create(0, 0x8000, [0, 1, 1, 1, 0]),
            create(1, 0x8000, [0, 1, 0, 0, 0]),
            create(1400, 0x9001, [0, 1, 0, 0, 0]),
            create(1400, 100, [0, 1, 1, 0, 0]),
            create(0, 0, [0, 0, 0, 0, 1]),
        ] {
            segment.send(&mut sender.device, None);
            assert_eq!(receive_segments(&mut receiver.device), [segment]);
        }
    }
    // The kernel does answer on a port that is not reserved, which also orders the check.
    Segment::new(sender.address, (receiver.address.ip(), 9).into(), 1)
        .send(&mut sender.device, None);
    let answers = receive_segments(&mut sender.device);
    assert!(
        matches!(&answers[..], [answer] if answer.header.rst && answer.source.port() == 9),
        "{answers:?}"
    );
    assert_eq!(read_kernel_counter("Tcp:", "OutSegs"), 1);
}

/// Transfers data both ways between two endpoints and returns the largest window field seen.
fn transfer_over_fallback(disabled_options: &[&str]) -> u16 {
    let peer = create_link(IPV4, 1500);
    disabled_options
        .iter()
        .for_each(|name| disable_kernel_option(name));
    let server = Host::open(IPV4[0]);
    let client = peer.run(|| Host::open(IPV4[1])).unwrap();
    let captures = [
        TunQueue::open_packet_socket("eth0").unwrap(),
        peer.run(|| TunQueue::open_packet_socket("eth0"))
            .unwrap()
            .unwrap(),
    ];
    let dial_port = client.ports.get_dial_ports()[0];
    let connect = || {
        peer.run(|| {
            client
                .ports
                .connect_stream(server.address, Some(dial_port), None)
                .map(|pair| pair.0)
        })
        .unwrap()
        .unwrap()
    };
    let mut outgoing = connect();
    let (mut incoming, remote) = accept_blocking(&server.ports);
    assert_eq!(remote.port(), dial_port);
    outgoing.set_nonblocking(false).unwrap();
    incoming.write_all(b"a").unwrap();
    outgoing.read_exact(&mut [0]).unwrap();
    client
        .ports
        .prepare_stream(&outgoing, server.address)
        .unwrap();

    let payload = generate_payload(200_000);
    let (mut buffer, mut largest_window) = (vec![0; 200_000], 0);
    for index in 0..100 {
        let (mut writer, mut reader) = if index % 2 == 0 {
            (&outgoing, &incoming)
        } else {
            (&incoming, &outgoing)
        };
        std::thread::scope(|scope| {
            scope.spawn(|| writer.write_all(&payload).unwrap());
            reader.read_exact(&mut buffer).unwrap();
        });
        assert!(buffer == payload);
        for capture in &captures {
            while let Some(packet) = capture.receive(&mut buffer).unwrap() {
                if buffer[12..14] == [8, 0] {
                    let header = Segment::decode(&buffer[14..packet.length], true).header;
                    largest_window =
                        largest_window.max(if header.syn { 0 } else { header.window_size });
                }
            }
        }
    }
    // The 4-tuple is in use, so another connection takes another port.
    assert_ne!(connect().local_addr().unwrap().port(), dial_port);
    close_stream(outgoing, CloseMode::Reset);
    assert_eq!(
        incoming.read(&mut [0]).unwrap_err().kind(),
        ErrorKind::ConnectionReset
    );
    assert_eq!(connect().local_addr().unwrap().port(), dial_port);
    largest_window
}

#[test]
fn fallback_window_does_not_look_like_a_tag() {
    if namespace::isolate_test() {
        assert!((1..32_768).contains(&transfer_over_fallback(&[])));
    }
}

#[test]
fn fallback_works_without_tcp_options() {
    if namespace::isolate_test() {
        assert!((1..32_768).contains(&transfer_over_fallback(&[
            "tcp_timestamps",
            "tcp_window_scaling"
        ])));
    }
}

#[test]
fn health_checks_succeed_and_restart_is_immediate() {
    if !namespace::isolate_test() {
        return;
    }
    for address in ["127.0.0.1:7000", "[::1]:7000", "127.0.0.1:7000"] {
        let address = address.parse().unwrap();
        let ports = Ports::reserve(address, 4).unwrap();
        let mut check = TcpStream::connect_timeout(&address, TIMEOUT).unwrap();
        // Closing first leaves a connection in TIME_WAIT on the port.
        drop(accept_blocking(&ports));
        assert_eq!(check.read(&mut [0]).unwrap(), 0);
    }
}

#[test]
fn waits_for_an_exiting_holder_of_the_port() {
    if !namespace::isolate_test() {
        return;
    }
    let address = "127.0.0.1:7000".parse().unwrap();
    let previous = Ports::reserve(address, 1).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(50));
        drop(previous);
    });
    assert_eq!(Ports::reserve(address, 1).unwrap().get_address(), address);
}

#[test]
fn errors_name_the_cause() {
    if !namespace::isolate_test() {
        return;
    }
    let reserve = |address: &str| Ports::reserve(address.parse().unwrap(), 1);
    let ports = reserve("127.0.0.1:7000").unwrap();
    assert!(matches!(
        reserve("127.0.0.1:7000"),
        Err(Error::PortInUse(_))
    ));
    assert!(matches!(
        reserve(&format!("127.0.0.1:{}", ports.get_dial_ports()[0])),
        Err(Error::PortInUse(_))
    ));
    assert!(matches!(
        reserve("10.0.0.1:7000"),
        Err(Error::AddressNotLocal(_))
    ));
    assert!(matches!(
        reserve("0.0.0.0:7001"),
        Err(Error::AddressNotUnicast(_))
    ));
    tframe_io::drop_capabilities().unwrap();
    assert!(matches!(
        reserve("127.0.0.1:80"),
        Err(Error::PrivilegedPort(_))
    ));
    let mut refused = ports
        .connect_stream("127.0.0.1:7002".parse().unwrap(), None, None)
        .map(|pair| pair.0)
        .unwrap();
    wait_until(|| {
        (refused.read(&mut [0]).unwrap_err().kind() == ErrorKind::ConnectionRefused).then_some(())
    });
}

#[test]
fn baseline_counters_match_the_transfer() {
    if !namespace::isolate_test() {
        return;
    }
    let ports = Ports::reserve("127.0.0.1:0".parse().unwrap(), 0).unwrap();
    let mut client = TcpStream::connect(ports.get_address()).unwrap();
    let (mut server, _) = accept_blocking(&ports);
    client.write_all(&[0; 1234]).unwrap();
    server.read_exact(&mut [0; 1234]).unwrap();
    let (sent_bytes, retransmitted_bytes) = tframe_io::get_tcp_byte_counts(&client).unwrap();
    assert_eq!(sent_bytes - retransmitted_bytes, 1234);
}

#[test]
fn silent_close_does_not_reach_the_peer_and_needs_no_capability() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV4, 1500);
    configure_interface("eth0", IPV6[0], 1500);
    peer.run(|| configure_interface("eth0", IPV6[1], 1500))
        .unwrap();
    let reserve = |address| Ports::reserve((parse_address(address), 0).into(), 0).unwrap();
    let remote_ports = [IPV4[1], IPV6[1]].map(|address| peer.run(|| reserve(address)).unwrap());
    let local_ports = [IPV4[0], IPV6[0], "127.0.0.1", "::1"].map(reserve);
    tframe_io::drop_capabilities().unwrap();
    for ports in remote_ports.iter().chain(&local_ports) {
        let client = TcpStream::connect(ports.get_address()).unwrap();
        let (mut server, _) = wait_until(|| ports.accept_stream().unwrap());
        close_stream(client, CloseMode::Silent);
        // A later connection's packets follow those of the close.
        let _later = TcpStream::connect(ports.get_address()).unwrap();
        assert_eq!(
            server.read(&mut [0]).map_err(|error| error.kind()),
            Err(ErrorKind::WouldBlock),
            "{ports:?}"
        );
    }
}

#[test]
fn ipsec_policies_are_read_and_followed() {
    if !namespace::isolate_test() {
        return;
    }
    let change_policy = |arguments: &str| {
        let status = std::process::Command::new("ip")
            .args(["xfrm", "policy"])
            .args(arguments.split(' '))
            .status();
        assert!(status.expect("iproute2 is installed").success());
    };
    change_policy("add dst 10.0.0.0/8 dir out priority 9 tmpl proto esp mode transport");
    let ports = Ports::reserve("127.0.0.1:7000".parse().unwrap(), 1).unwrap();
    let is_covered = |local_port, remote: &str| {
        ports.get_ipsec_policies().unwrap().read_changes();
        ports.has_ipsec_policy(local_port, (parse_address(remote), 9).into())
    };
    assert!(is_covered(7000, "10.1.2.3") && !is_covered(7000, "192.0.2.1"));
    change_policy("add dst 10.1.0.0/16 dir out priority 1");
    assert!(!is_covered(7000, "10.1.2.3") && is_covered(7000, "10.2.2.3"));
    change_policy("delete dst 10.1.0.0/16 dir out");
    assert!(is_covered(7000, "10.1.2.3"));
    change_policy("add src 192.0.2.0/24 proto udp dir in action block");
    change_policy("add src 192.0.2.0/24 proto tcp dport 7000 dir in action block");
    assert!(is_covered(7000, "192.0.2.1") && !is_covered(7001, "192.0.2.1"));
    change_policy("flush");
    assert!(!is_covered(7000, "10.1.2.3"));
}

#[test]
fn reset_of_an_unanswered_syn_has_the_next_sequence_number() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV4, 1500);
    let client = Ports::reserve((parse_address(IPV4[0]), 0).into(), 1).unwrap();
    let open_server = || {
        let ports = Ports::reserve((parse_address(IPV4[1]), 0).into(), 1).unwrap();
        (ports, TunQueue::open_packet_socket("eth0").unwrap())
    };
    let (server, capture) = peer.run(open_server).unwrap();
    // A dial port answers no SYN.
    let remote = (server.get_address().ip(), server.get_dial_ports()[0]).into();
    let mut buffer = vec![0; 2000];
    let mut capture_header = || {
        wait_until(|| {
            let length = capture.receive(&mut buffer).unwrap()?.length;
            (buffer[12..14] == [8, 0]).then(|| Segment::decode(&buffer[14..length], true).header)
        })
    };
    for has_capabilities in [true, false] {
        let stream = client.connect_stream(remote, None, None).unwrap().0;
        let syn = capture_header();
        client.abandon_connect(stream.into(), remote);
        let reset = std::iter::repeat_with(&mut capture_header)
            .find(|header| !header.syn)
            .unwrap();
        let expected = if has_capabilities {
            syn.sequence_number.wrapping_add(1)
        } else {
            0
        };
        assert_eq!((reset.rst, reset.sequence_number), (true, expected));
        tframe_io::drop_capabilities().unwrap();
    }
}

#[test]
fn reset_of_a_shared_socket_has_the_next_sequence_number_of_its_own_connection() {
    if !namespace::isolate_test() {
        return;
    }
    let peer = create_link(IPV6, 1500);
    let address = SocketAddr::new(parse_address(IPV6[0]), 0);
    let mut ports = wait_until(|| Ports::reserve(address, 1).ok());
    ports.set_sequence_reader(Some(SequenceReader::open(address).unwrap().into()));
    let open_server = || {
        let ports = wait_until(|| Ports::reserve((parse_address(IPV6[1]), 0).into(), 1).ok());
        (ports, TunQueue::open_packet_socket("eth0").unwrap())
    };
    let (server, capture) = peer.run(open_server).unwrap();
    let remote = SocketAddr::new(server.get_address().ip(), server.get_dial_ports()[0]);
    let mut buffer = vec![0; 2000];
    let mut capture_header = || {
        wait_until(|| {
            let length = capture.receive(&mut buffer).unwrap()?.length;
            (buffer[14 + 6] == 6).then(|| Segment::decode(&buffer[14..length], true).header)
        })
    };
    // A socket that is not connecting to the stated address causes no RST.
    for stated_remote in [SocketAddr::new(remote.ip(), 9), remote] {
        let stream = ports.connect_stream(remote, None, None).unwrap().0;
        let local_port = stream.local_addr().unwrap().port();
        let syn = std::iter::repeat_with(&mut capture_header)
            .inspect(|header| assert!(header.syn, "{header:?}"))
            .find(|header| header.source_port == local_port)
            .unwrap();
        // With these options, another connection attempt of the socket would block.
        stream.set_nonblocking(false).unwrap();
        let shared = ports.adopt_stream(stream.try_clone().unwrap().into());
        let drop_all = socket2::SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
        let socket = socket2::SockRef::from(&stream);
        socket.attach_filter(&[drop_all]).unwrap();
        let start = std::time::Instant::now();
        ports.abandon_connect(shared.unwrap(), stated_remote);
        assert!(start.elapsed() < TIMEOUT);
        if stated_remote == remote {
            let reset = std::iter::repeat_with(&mut capture_header)
                .find(|header| header.rst)
                .unwrap();
            assert_eq!(reset.sequence_number, syn.sequence_number.wrapping_add(1));
        }
    }
}

/// Both are an eighth of the real ones.
#[test]
fn default_port_range_has_room_for_the_daemons_limit_of_clients() {
    if !namespace::isolate_test() {
        return;
    }
    let mut limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    limit.current = limit.maximum;
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
    std::fs::write("/proc/sys/net/ipv4/ip_local_port_range", "32768 36296").unwrap();
    let _peer = create_link(IPV4, 1500);
    let address = SocketAddr::new(parse_address(IPV4[0]), 0);
    let count = tframe_proto::Config::DIAL_PORT_COUNT;
    let endpoints = [(); 256].map(|()| Ports::reserve_for_daemon(address, count).unwrap());
    let port_counts = endpoints
        .each_ref()
        .map(|ports| ports.get_dial_ports().len());
    assert_eq!(port_counts[..4], [count; 4]);
    assert!(port_counts.iter().all(|&count| count >= 8));
}

fn run_ip(arguments: String) {
    let status = std::process::Command::new("ip")
        .args(arguments.split(' '))
        .status();
    assert!(status.unwrap().success(), "ip {arguments} failed");
}

#[test]
fn deletion_of_the_bound_address_is_noticed() {
    if !namespace::isolate_test() {
        return;
    }
    let _peer = create_link(IPV4, 1500);
    for (object, ips, suffix) in [
        ("address", ["10.1.0.1", "10.1.0.2"], "/32 dev eth0"),
        ("address", ["fd01::1", "fd01::2"], "/128 dev eth0 nodad"),
        ("route", ["10.2.0.1", "10.3.0.1"], "/32 dev lo"),
    ] {
        let kind = if object == "route" { "local " } else { "" };
        for ip in ips {
            run_ip(format!("{object} add {kind}{ip}{suffix}"));
        }
        let address = SocketAddr::new(parse_address(ips[0]), 0);
        let ports = wait_until(|| Ports::reserve(address, 1).ok());
        for (verb, ip, expected) in [
            ("delete", ips[1], true),
            ("delete", ips[0], false),
            ("add", ips[0], true),
        ] {
            run_ip(format!("{object} {verb} {kind}{ip}{suffix}"));
            // A work queue adds the local route of an IPv6 address.
            wait_until(|| (verb == "delete" || ports.has_local_address()).then_some(()));
            assert_eq!(ports.has_local_address(), expected, "{verb} {ip}");
        }
    }
    // Neither change causes the notification of a deleted route.
    run_ip("link add spare up type veth".into());
    for change in [
        "route replace blackhole 10.4.0.1 table local",
        "link delete spare",
    ] {
        run_ip("route replace local 10.4.0.1 dev spare".into());
        let ports = Ports::reserve(SocketAddr::new(parse_address("10.4.0.1"), 0), 1).unwrap();
        run_ip(change.into());
        assert!(!ports.has_local_address(), "{change}");
    }
}

#[test]
fn ipsec_change_names_the_affected_peers() {
    if !namespace::isolate_test() {
        return;
    }
    let _peer = create_link(IPV4, 1500);
    let ports = Ports::reserve(SocketAddr::new(parse_address(IPV4[0]), 0), 1).unwrap();
    let policies = ports.get_ipsec_policies().unwrap();
    for (change, expected) in [
        (
            "add src 10.0.0.0/24 dst 10.5.0.0/16 dir out action block",
            Some("10.5.0.0/16"),
        ),
        (
            "add src 10.6.0.0/16 dst 10.0.0.0/24 dir in action block",
            Some("10.6.0.0/16"),
        ),
        (
            "delete src 10.0.0.0/24 dst 10.5.0.0/16 dir out",
            Some("10.5.0.0/16"),
        ),
        ("flush", None),
    ] {
        let generation = policies.read_changes();
        run_ip(format!("xfrm policy {change}"));
        policies.read_changes();
        let expected = expected.map(|subnet| vec![subnet.parse().unwrap()]);
        assert_eq!(
            policies.list_changed_subnets(generation),
            expected,
            "{change}"
        );
    }
}

fn set_ephemeral_ports(first_port: u16, last_port: u16) {
    let range = format!("{first_port} {last_port}");
    std::fs::write("/proc/sys/net/ipv4/ip_local_port_range", range).unwrap();
}

#[test]
fn dial_to_a_closed_ephemeral_port_of_the_own_address_is_refused_and_leaves_that_port_free() {
    if !namespace::isolate_test() {
        return;
    }
    let ports = Ports::reserve("127.0.0.1:7000".parse().unwrap(), 0).unwrap();
    set_ephemeral_ports(50_000, 50_003);
    for index in 0..400 {
        let remote = SocketAddr::from(([127, 0, 0, 1], 50_000 + index % 4));
        for local_port in [None, Some(0), Some(remote.port())] {
            let (mut stream, _port_socket) =
                ports.connect_stream(remote, local_port, None).unwrap();
            let error = wait_until(|| {
                assert_ne!(
                    stream.peer_addr().ok(),
                    Some(remote),
                    "local_port = {local_port:?}"
                );
                let error = stream.read(&mut [0]).unwrap_err();
                (error.kind() != ErrorKind::WouldBlock).then_some(error)
            });
            assert_eq!(error.kind(), ErrorKind::ConnectionRefused);
            std::net::TcpListener::bind(remote).unwrap();
        }
    }
}

#[test]
fn dial_without_an_unused_ephemeral_port_does_not_sleep() {
    if !namespace::isolate_test() {
        return;
    }
    let [client, server, other_server] =
        [7000, 7001, 7002].map(|port| Ports::reserve(([127, 0, 0, 1], port).into(), 0).unwrap());
    set_ephemeral_ports(50_000, 50_001);
    let _streams = [(); 2].map(|()| TcpStream::connect(other_server.get_address()).unwrap());
    let count_sleeps = || {
        let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        let mut lines = status.lines();
        let count = lines.find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse::<u64>().unwrap()
    };
    let first_count = count_sleeps();
    let (_stream, port_socket) =
        (client.connect_stream(server.get_address(), Some(0), None)).unwrap();
    let sleep_count = count_sleeps() - first_count;
    assert!(port_socket.is_none());
    // A retried bind sleeps about 200 times. A page fault or a contended lock may count too.
    assert!(sleep_count < 20, "sleep_count = {sleep_count}");
    accept_blocking(&server);
}
