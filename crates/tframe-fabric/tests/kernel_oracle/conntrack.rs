//! The firewall against Linux conntrack.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use fastrand::Rng;
use tframe_fabric::flags::{ACK, FIN, PSH, RST, SYN};
use tframe_fabric::{DropReason, Firewall, FirewallConfig, Header, Packet, Stats, TcpOptions};
use tframe_io::TunQueue;
use tframe_lab::namespace;

use crate::common::{
    ENCODINGS, SYN_OPTIONS, build_packet, build_sack_option, count_passed_segments, get_endpoints,
    is_passed,
};
use crate::{FAR_END, NEAR_END, build_frame, create_link, receive_packet, run_program};

/// The router marks INVALID packets instead of dropping them, so that every packet gets an answer.
/// Conntrack has finished with a packet before the rule sees it.
const RULES: &str = "table ip oracle { chain input { type filter hook prerouting priority 0; \
    ct state invalid ip dscp set 1; }; }";

/// A router with conntrack that sends each packet back over the link that it came from.
struct Router {
    socket: TunQueue,
    buffer: Vec<u8>,
}

impl Router {
    fn create() -> Self {
        create_link(false);
        namespace::add_route(FAR_END, Ipv4Addr::new(10, 0, 0, 0).into(), 8, None).unwrap();
        run_program("nft", &[RULES]);
        for (key, value) in [
            ("ipv4/ip_forward", "1"),
            ("netfilter/nf_conntrack_tcp_loose", "0"),
            ("netfilter/nf_conntrack_tcp_be_liberal", "0"),
        ] {
            std::fs::write(format!("/proc/sys/net/{key}"), value).unwrap();
        }
        Self {
            socket: TunQueue::open_packet_socket(NEAR_END).unwrap(),
            buffer: vec![0; 2048],
        }
    }

    fn is_passed(&mut self, packet: &Packet) -> bool {
        self.socket.send(&build_frame(packet), None, false).unwrap();
        let header =
            Header::parse_headers(receive_packet(&self.socket, &mut self.buffer).0).unwrap();
        assert_eq!(
            Header {
                tos: 0,
                ttl: 64,
                ..header
            },
            packet.header
        );
        header.tos == 0
    }

    /// Returns whether the entry is still unreplied after a stray RST, so that the next RST removes it.
    fn ignores_stray_resets(&mut self) -> bool {
        let endpoints = get_endpoints(60_000);
        let script = [
            (0, SYN, 0),
            (1, RST | ACK, !1_000_000),
            (1, RST, 0),
            (1, SYN | ACK, 1001),
        ];
        let [.., is_last_passed] = script.map(|(side, flags, ack)| {
            let mut header = Header::new_tcp(endpoints[side], endpoints[1 - side], flags);
            (header.seq, header.ack, header.window) = (1000, ack, 1000);
            self.is_passed(&build_packet(header, 0))
        });
        !is_last_passed
    }
}

fn create_firewall(strict: bool, ignore_stray_resets: bool) -> Firewall {
    Firewall::new(
        FirewallConfig {
            strict,
            ignore_stray_resets,
            randomize_isn: false,
            ..FirewallConfig::default()
        },
        0,
    )
}

/// Two TCP endpoints that mostly behave, and otherwise miss the window's bounds narrowly.
struct Conversation {
    rng: Rng,
    index: u32,
    next_seqs: [u32; 2],
    /// The sides and flags of the next packets, last first.
    script: Vec<(usize, u16)>,
    /// One field in this many is perturbed.
    perturbation_period: u32,
}

impl Conversation {
    fn new(index: u32) -> Self {
        let mut rng = Rng::with_seed(index.into());
        // Every second side is about to wrap.
        let next_seqs = [(); 2].map(|()| {
            if rng.bool() {
                rng.u32(..)
            } else {
                !rng.u32(..5000)
            }
        });
        let perturbation_period = [3, 8, 30][rng.usize(..3)];
        let mut conversation = Self {
            rng,
            index,
            next_seqs,
            script: Vec::new(),
            perturbation_period,
        };
        conversation.script_handshake();
        conversation
    }

    fn script_handshake(&mut self) {
        let first = usize::from(self.rng.u8(..4) == 0);
        let second = 1 - first;
        self.script = if self.rng.u8(..6) == 0 {
            vec![
                (first, ACK),
                (second, ACK),
                (second, SYN | ACK),
                (first, SYN | ACK),
                (second, SYN),
                (first, SYN),
            ]
        } else {
            vec![(first, ACK), (second, SYN | ACK), (first, SYN)]
        };
    }

    fn choose_step(&mut self) -> (usize, u16) {
        let side = self.rng.usize(..2);
        if self.rng.u32(..self.perturbation_period * 2) == 0 {
            let common_flags = [
                SYN,
                SYN | ACK,
                ACK,
                FIN | ACK,
                RST,
                RST | ACK,
                self.rng.u16(..256),
            ];
            return (side, common_flags[self.rng.usize(..7)]);
        }
        match (self.script.is_empty(), self.rng.u8(..30)) {
            (true, 0) => self.script_handshake(),
            (true, 1) => self.script = vec![(side, ACK), (1 - side, FIN | ACK), (side, FIN | ACK)],
            (true, 2) => {
                self.script_handshake();
                self.script.push((side, RST));
            }
            _ => {}
        }
        self.script
            .pop()
            .unwrap_or((side, if self.rng.bool() { ACK } else { ACK | PSH }))
    }

    fn perturb(&mut self, value: u32) -> u32 {
        if self.rng.u32(..self.perturbation_period) != 0 {
            return value;
        }
        let distances = [
            0,
            100,
            1000,
            2000,
            12_800,
            65_535,
            66_000,
            128_000,
            1 << 23,
            1 << 31,
        ];
        let distance = distances[self.rng.usize(..distances.len())] + self.rng.u32(..3);
        match self.rng.u8(..20) {
            0 => 0,
            1..10 => value.wrapping_add(distance).wrapping_sub(1),
            _ => value.wrapping_sub(distance).wrapping_add(1),
        }
    }

    fn create_packet(&mut self) -> Packet {
        let (side, flags) = self.choose_step();
        let endpoints = get_endpoints(self.index);
        let mut header = Header::new_tcp(endpoints[side], endpoints[1 - side], flags);
        header.window = [0, 1, 100, 1000, 1000, 65_535, 65_535][self.rng.usize(..7)];
        let is_data = flags & (SYN | RST) == 0;
        let payload_len = if is_data {
            [0, 0, 100, 1000][self.rng.usize(..4)]
        } else {
            0
        };
        if flags & SYN != 0 {
            if self.rng.u8(..4) == 0 {
                self.next_seqs[side] = self.rng.u32(..);
            }
            header.seq = self.perturb(self.next_seqs[side].wrapping_sub(1));
            header.options =
                TcpOptions::new(&SYN_OPTIONS[..[0, 4, 8, 12, 12, 12][self.rng.usize(..6)]]);
        } else {
            header.seq = self.perturb(self.next_seqs[side]);
            if header.seq == self.next_seqs[side] {
                self.next_seqs[side] = header
                    .seq
                    .wrapping_add(payload_len + u32::from(flags & FIN));
            }
        }
        if flags & ACK != 0 {
            header.ack = self.perturb(self.next_seqs[1 - side]);
            if is_data && self.rng.u8(..5) == 0 {
                let right_edge = self.perturb(self.next_seqs[1 - side]);
                header.options = build_sack_option(right_edge.wrapping_sub(100), right_edge);
                header.ack = header.ack.wrapping_sub(200);
            }
        }
        build_packet(header, payload_len as usize)
    }
}

#[test]
fn seeded_conversations_get_the_kernels_verdicts() {
    if !namespace::isolate_test() {
        return;
    }
    let mut router = Router::create();
    let mut stats = Stats::default();
    let mut passed_count = 0;
    let ignore_stray_resets = router.ignores_stray_resets();
    for index in 1..=20_000 {
        let mut firewall = create_firewall(false, ignore_stray_resets);
        let mut conversation = Conversation::new(index);
        let mut history = String::new();
        for _ in 0..50 {
            let packet = conversation.create_packet();
            let expected = router.is_passed(&packet);
            let mut output = Vec::new();
            firewall.process(0, packet.clone(), &mut stats, &mut output);
            let Header {
                source,
                flags,
                seq,
                ack,
                window,
                options,
                ..
            } = packet.header;
            history += &format!(
                "{source} flags {flags:#04x} seq {seq} len {} ack {ack} window {window} {:?}: {expected}\n",
                packet.get_payload_len(),
                options.as_slice(),
            );
            assert_eq!(
                !output.is_empty(),
                expected,
                "seed {index}, kernel verdicts:\n{history}"
            );
            passed_count += usize::from(expected);
        }
    }
    let drops: BTreeMap<_, _> = stats
        .drops
        .iter()
        .map(|(&reason, count)| (reason, count.packets))
        .collect();
    println!("{passed_count} passed, dropped: {drops:?}");
    assert!(
        passed_count > 300_000,
        "only {passed_count} packets were valid"
    );
    for reason in [
        DropReason::FirewallInvalidFlags,
        DropReason::FirewallNoEntry,
        DropReason::FirewallInvalidState,
        DropReason::FirewallOutOfWindow,
    ] {
        assert!(
            drops[&reason] > 1000,
            "{reason:?} is hardly covered: {drops:?}"
        );
    }
}

#[test]
fn kernel_passes_as_much_of_each_encoding_as_the_model() {
    if !namespace::isolate_test() {
        return;
    }
    let mut router = Router::create();
    let mut firewall = create_firewall(false, false);
    for (index, (encoding, expected_count)) in (1..).zip(ENCODINGS) {
        let passed_count = count_passed_segments(encoding, index, |packet| {
            let expected = router.is_passed(packet);
            assert_eq!(
                is_passed(&mut firewall, packet),
                expected,
                "{:?}",
                packet.header
            );
            expected
        });
        assert_eq!(passed_count, expected_count, "{encoding:?}");
    }
}
