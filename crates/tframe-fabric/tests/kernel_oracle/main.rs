//! Compares the firewall, TSO and GRO models with the running kernel.
//!
//! Each test runs in its own network namespace, around one veth pair.

#[path = "../common/mod.rs"]
mod common;
mod conntrack;
mod offloads;

use std::process::Command;
use std::time::{Duration, Instant};

use tframe_fabric::{Checksum, Packet};
use tframe_io::Offloads;
use tframe_io::{TunPacket, TunQueue};
use tframe_lab::namespace::{self, Namespace};

const NEAR_END: &str = "near";
const FAR_END: &str = "far";
/// Addressed to the far end, with the IPv4 type.
const ETHERNET_HEADER: [u8; 14] = [2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1, 8, 0];

fn run_program(program: &str, arguments: &[&str]) {
    let status = Command::new(program).args(arguments).status();
    assert!(
        status.as_ref().is_ok_and(|status| status.success()),
        "{program} failed: {status:?}"
    );
}

/// Creates a veth pair that segments and checksums in software.
fn create_link(far_end_gro: bool) {
    namespace::create_veth(NEAR_END, FAR_END, &Namespace::get_current().unwrap(), 1).unwrap();
    namespace::set_hardware_address(FAR_END, ETHERNET_HEADER[..6].try_into().unwrap()).unwrap();
    for (name, gro) in [(NEAR_END, false), (FAR_END, far_end_gro)] {
        let offloads = Offloads {
            transmit_checksum: false,
            tso: false,
            gro,
            lro: false,
        };
        namespace::set_offloads(name, offloads).unwrap();
        namespace::disable_arp(name).unwrap();
        namespace::set_link_up(name, 1500).unwrap();
    }
    wait_for_carrier();
}

fn open_sockets() -> [TunQueue; 2] {
    [NEAR_END, FAR_END].map(|name| TunQueue::open_packet_socket(name).unwrap())
}

/// The near end discards packets until a kernel worker has noticed that the far end is up.
fn wait_for_carrier() {
    let [sender, receiver] = open_sockets();
    // The EtherType is reserved for experiments.
    let probe = [&ETHERNET_HEADER[..12], &[0x88, 0xb5], &[0; 46]].concat();
    let mut buffer = [0; 2048];
    let has_arrived = (0..10_000).any(|_| {
        let is_sent = sender.send(&probe, None, false).is_ok();
        std::thread::sleep(Duration::from_millis(1));
        is_sent && receiver.receive(&mut buffer).unwrap().is_some() && buffer.starts_with(&probe)
    });
    assert!(has_arrived, "{NEAR_END} did not transmit within 10 s");
}

fn build_frame(packet: &Packet) -> Vec<u8> {
    let mut frame = ETHERNET_HEADER.to_vec();
    packet.append_to(&mut frame, Checksum::Complete);
    frame
}

/// Waits for the next IPv4 TCP packet and returns it without its Ethernet header.
fn receive_packet<'a>(socket: &TunQueue, buffer: &'a mut [u8]) -> (&'a [u8], TunPacket) {
    let deadline = Instant::now() + Duration::from_secs(10);
    loop {
        match socket.receive(buffer).unwrap() {
            Some(received) if buffer[12..14] == [8, 0] && buffer[23] == 6 => {
                return (&buffer[ETHERNET_HEADER.len()..received.length], received);
            }
            Some(_) => {}
            None => assert!(Instant::now() < deadline, "no packet arrived within 10 s"),
        }
    }
}
