//! Modes, names and rotation, with real certificates and a party that changes the streams.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use tframe_proto::wire::record::{self, AckPolicy};
use tframe_proto::wire::starts_with_offer;
use tframe_proto::{Config, Delivery, Destination, Event, FailureReason, format_default_name};
use tframe_tls::{
    Issuer, KeyType, Mode, PemSource, PemSources, ReloadSource, Reloader, TimeProvider,
    TlsAuthenticator, TlsConfig, UnixTime,
};

use crate::network::{MILLISECOND, Network, Outcome, SECOND, get_address};

const SEARCH: &str = "spiffe://example.org/search";
const INDEX: &str = "spiffe://example.org/index";
const REFUSED: Outcome = Err(FailureReason::Unauthenticated);
const REJECT_FRAME: u8 = 25;
/// Two of its kinds.
const USE_TCP: u8 = 1;
const SUPERSEDED: u8 = 3;
/// The wall-clock time at which each test starts, and the lifetime of its certificates.
const START_S: u64 = 2_000_000_000;
const LIFETIME_S: u64 = 1000;

#[derive(Debug)]
struct Clock(AtomicU64);

impl TimeProvider for Clock {
    fn current_time(&self) -> Option<UnixTime> {
        let seconds = self.0.load(Ordering::Relaxed);
        Some(UnixTime::since_unix_epoch(Duration::from_secs(seconds)))
    }
}

fn issue(issuer: &Issuer, principal: &str, lifetime_s: u64) -> PemSources {
    let valid_until = SystemTime::UNIX_EPOCH + Duration::from_secs(START_S + lifetime_s);
    issuer.issue_until(principal, valid_until)
}

fn trust(sources: PemSources, issuers: &[&Issuer]) -> PemSources {
    let text = String::from_iter(issuers.iter().map(|issuer| issuer.get_root()));
    PemSources {
        trust_roots: PemSource::new("trust_roots".into(), text.into()),
        ..sources
    }
}

fn create_config(mode: Mode) -> TlsConfig {
    let mut config = TlsConfig::new("", "", "");
    config.mode = mode;
    config
}

struct Fleet {
    network: Network,
    issuer: Issuer,
    clock: Arc<Clock>,
    /// By process, if it has credentials.
    reloaders: Vec<Option<Reloader>>,
}

impl Fleet {
    fn new() -> Self {
        Self {
            network: Network::default(),
            issuer: Issuer::new(KeyType::Ed25519),
            clock: Arc::new(Clock(START_S.into())),
            reloaders: Vec::new(),
        }
    }

    /// Nothing checks that `credentials` prove `name`, as a bind would.
    fn start_with(
        &mut self,
        (name, host): (&str, u8),
        credentials: Option<(TlsConfig, PemSources)>,
        edit_config: impl FnOnce(&mut Config),
    ) -> usize {
        let reloader = credentials.map(|(config, sources)| {
            let authenticator = TlsAuthenticator::new(&config, sources, self.clock.clone());
            Reloader::new(authenticator.unwrap(), ReloadSource::Submissions)
        });
        let index = self.network.start_process_with(name, host, |config| {
            config.authenticator =
                (reloader.as_ref()).map(|own| own.get_authenticator().clone() as _);
            edit_config(config);
        });
        self.reloaders.push(reloader);
        index
    }

    fn start_as(&mut self, name: &str, host: u8, principal: &str, config: TlsConfig) -> usize {
        let sources = issue(&self.issuer, principal, LIFETIME_S);
        self.start_with((name, host), Some((config, sources)), |_| {})
    }

    /// Starts a process whose name is its principal. Without a `mode` it has no credentials.
    fn start(&mut self, principal: &str, host: u8, mode: Option<Mode>) -> usize {
        match mode {
            Some(mode) => self.start_as(principal, host, principal, create_config(mode)),
            None => self.start_with((principal, host), None, |_| {}),
        }
    }

    /// Returns a connected client on host 1 and server on host 2.
    fn start_pair(&mut self) -> [usize; 2] {
        let pair = [(SEARCH, 1), (INDEX, 2)]
            .map(|(name, host)| self.start(name, host, Some(Mode::Required)));
        assert_eq!(self.network.send_to_host(pair[0], 2), Ok(()));
        pair
    }

    fn reload(&mut self, index: usize, sources: PemSources) {
        self.reloaders[index]
            .as_ref()
            .unwrap()
            .submit_sources(sources);
        self.poll_reloaders();
    }

    /// Lets every process notice new credentials or a new time, and replace its stale paths.
    fn poll_reloaders(&mut self) {
        self.reloaders.iter().flatten().for_each(Reloader::poll);
        self.network.run_for(300 * MILLISECOND);
    }

    fn set_elapsed_time(&mut self, seconds: u64) {
        self.clock.0.store(START_S + seconds, Ordering::Relaxed);
        self.poll_reloaders();
    }

    /// Returns the sender's principal of each message that a process has received.
    fn list_senders(&self, index: usize) -> Vec<Option<&str>> {
        let events = self.network.processes[index].events.iter();
        Vec::from_iter(events.filter_map(|event| match event {
            Event::Message(message) => Some(message.from.principal.as_deref()),
            _ => None,
        }))
    }

    fn count_paths(&self, index: usize) -> u64 {
        self.network.processes[index]
            .engine
            .get_counters()
            .paths_opened
    }

    /// Requires that a message from `sender` to `host` fails undelivered, and that `judge` knows the cause.
    #[track_caller]
    fn assert_refused(&mut self, sender: usize, host: u8, judge: usize, expected_cause: &str) {
        assert_eq!(self.network.send_to_host(sender, host), REFUSED);
        let last_event = self.network.processes[sender].events.last();
        assert!(
            matches!(
                last_event,
                Some(Event::Failed {
                    delivery: Delivery::No,
                    ..
                })
            ),
            "{last_event:?}"
        );
        let status = self.network.processes[judge].engine.get_status();
        let cause = status.last_authentication_failure.unwrap();
        assert!(cause.contains(expected_cause), "{cause}");
    }
}

#[test]
fn each_pair_of_modes_agrees_and_required_is_never_plaintext() {
    let modes = [None, Some(Mode::Permissive), Some(Mode::Required)];
    for pair in modes
        .iter()
        .flat_map(|&first| modes.map(|second| [first, second]))
    {
        let mut fleet = Fleet::new();
        let (client, server) = (
            fleet.start(SEARCH, 1, pair[0]),
            fleet.start(INDEX, 2, pair[1]),
        );
        let has_tls = !pair.contains(&None);
        if !has_tls && pair.contains(&Some(Mode::Required)) {
            let judge = if pair[0].is_some() { client } else { server };
            fleet.assert_refused(client, 2, judge, "has no certificate");
            assert!(fleet.list_senders(server).is_empty());
            continue;
        }
        assert_eq!(fleet.network.send_to_host(client, 2), Ok(()), "{pair:?}");
        assert_eq!(
            fleet
                .network
                .send_message(server, Destination::Name(SEARCH), SECOND),
            Ok(())
        );
        assert_eq!(fleet.list_senders(server), [has_tls.then_some(SEARCH)]);
        assert_eq!(fleet.list_senders(client), [has_tls.then_some(INDEX)]);
        for process in &fleet.network.processes {
            assert_eq!(
                process.engine.get_status().plaintext_sessions,
                usize::from(!has_tls)
            );
        }
    }
}

#[test]
fn an_untrusted_or_expired_certificate_is_refused_in_both_roles() {
    for (is_expired, cause) in [(false, "no trust root"), (true, "expired")] {
        let mut fleet = Fleet::new();
        let sources = match is_expired {
            true => issue(&fleet.issuer, SEARCH, 10),
            false => {
                let other = Issuer::new(KeyType::Ed25519);
                trust(issue(&other, SEARCH, LIFETIME_S), &[&other, &fleet.issuer])
            }
        };
        // A permissive side does not continue in plaintext.
        let credentials = Some((create_config(Mode::Permissive), sources));
        let stranger = fleet.start_with((SEARCH, 1), credentials, |_| {});
        let judge = fleet.start(INDEX, 2, Some(Mode::Permissive));
        fleet.set_elapsed_time(11);
        fleet.assert_refused(stranger, 2, judge, cause);
        fleet.assert_refused(stranger, 2, stranger, "with the alert");
        fleet.assert_refused(judge, 1, judge, cause);
        assert_eq!(
            [stranger, judge].map(|index| fleet.count_paths(index)),
            [0; 2]
        );
    }
}

#[test]
fn a_name_needs_its_principal_and_the_incumbent_is_undisturbed() {
    const OTHER: &str = "spiffe://example.org/other";
    // The impostor is the third process, so the last name ends as its default name does.
    for name in [
        SEARCH.into(),
        format!("{SEARCH}#1"),
        format!("{SEARCH}#1@{:016x}", 3),
    ] {
        let mut fleet = Fleet::new();
        let [client, server] = fleet.start_pair();
        let credentials = (
            create_config(Mode::Required),
            issue(&fleet.issuer, OTHER, LIFETIME_S),
        );
        let impostor = fleet.start_with((&name, 3), Some(credentials), |config| {
            config.fencing_token = Some(9)
        });
        fleet.assert_refused(impostor, 2, server, "may use the names");
        fleet.assert_refused(server, 3, server, "may use the names");
        assert_eq!(fleet.network.send_to_host(client, 2), Ok(()));
        assert_eq!(fleet.list_senders(server), [Some(SEARCH); 2]);
        assert_eq!(fleet.count_paths(client), 1);
    }
}

#[test]
fn replicas_with_default_names_or_instances_share_a_certificate() {
    let mut fleet = Fleet::new();
    let server = fleet.start(INDEX, 9, Some(Mode::Required));
    for (host, name) in (1..).zip(["", "", &format!("{SEARCH}#a"), &format!("{SEARCH}#b")]) {
        let client = fleet.start_as(name, host, SEARCH, create_config(Mode::Required));
        assert_eq!(fleet.network.send_to_host(client, 9), Ok(()));
    }
    assert_eq!(fleet.list_senders(server), [Some(SEARCH); 4]);
    assert_eq!(
        fleet.network.processes[server]
            .engine
            .get_status()
            .peer_count,
        4
    );
}

#[test]
fn policy_limits_principals_and_addresses_but_not_the_endpoint_itself() {
    let mut fleet = Fleet::new();
    let mut config = create_config(Mode::Required);
    config.allowed_principals = Some([INDEX.parse().unwrap()].into());
    let expected_principals = ["spiffe://example.org/vault".parse().unwrap()].into();
    config
        .expected_principals
        .insert("192.0.2.3/32".parse().unwrap(), expected_principals);
    let judge = fleet.start_as(SEARCH, 1, SEARCH, config);
    let other = fleet.start("spiffe://example.org/other", 2, Some(Mode::Required));
    let index = fleet.start(INDEX, 3, Some(Mode::Required));

    fleet.assert_refused(other, 1, judge, "not in allowed_principals");
    fleet.assert_refused(judge, 2, judge, "not in allowed_principals");
    assert_eq!(fleet.network.send_to_host(index, 1), Ok(()));
    fleet.assert_refused(judge, 3, judge, "not in expected_principals");
    // A party on the path redirects the dial to the endpoint itself.
    fleet.network.forwarded_address = Some((get_address(3), judge));
    fleet.network.run_for(SECOND);
    fleet.assert_refused(judge, 3, judge, "search may not answer");
    assert_eq!(fleet.network.send_to_host(judge, 1), Ok(()));
    assert_eq!(fleet.list_senders(judge), [Some(INDEX), Some(SEARCH)]);
}

#[test]
fn expected_principals_fail_no_send_by_name_during_a_reconnect() {
    for reconnecting_index in 0..2 {
        let mut fleet = Fleet::new();
        let mut config = create_config(Mode::Required);
        let expected_principals = [INDEX.parse().unwrap()].into();
        (config.expected_principals).insert("192.0.2.0/24".parse().unwrap(), expected_principals);
        let server = fleet.start_as(INDEX, 1, INDEX, config);
        let client = fleet.start(SEARCH, 2, Some(Mode::Required));
        let network = &mut fleet.network;
        assert_eq!(network.send_to_host(client, 1), Ok(()));
        // The longer pause outlasts the time in which a client is expected to redial.
        for pause_ns in [0, 100 * MILLISECOND, 3 * SECOND] {
            network.run_for(SECOND);
            let now = network.now;
            (network.processes[reconnecting_index].engine).reconnect_all(now);
            let tag = network.start_send(server, Destination::Name(SEARCH), 10 * SECOND);
            network.processes[client].is_running = false;
            network.run_for(pause_ns);
            network.processes[client].is_running = true;
            assert_eq!(
                network.wait_for_outcome(server, tag.unwrap()),
                Ok(()),
                "reconnecting_index = {reconnecting_index}, pause_ns = {pause_ns}"
            );
        }
        assert_eq!(network.send_to_host(server, 2), REFUSED);
    }
}

/// Returns whether `bytes` starts with a sealed record of a stream.
fn is_sealed_record(bytes: &[u8]) -> bool {
    matches!(*bytes, [high, low, 0x80, a, b, ..] if [high, low] == [!a, !b])
}

#[test]
fn a_responder_that_is_not_allowed_gets_no_hello() {
    let mut fleet = Fleet::new();
    let mut config = create_config(Mode::Required);
    config.allowed_principals = Some([].into());
    let client = fleet.start_as(SEARCH, 1, SEARCH, config);
    fleet.start(INDEX, 2, Some(Mode::Required));
    fleet.network.edit_write = Some(Box::new(|_, bytes| {
        assert!(!is_sealed_record(bytes), "a hello has been answered");
    }));
    fleet.assert_refused(client, 2, client, "not in allowed_principals");
}

#[test]
fn another_principal_cannot_reflect_messages_to_their_sender() {
    let mut fleet = Fleet::new();
    let mut config = create_config(Mode::Required);
    let expected_principals = [INDEX.parse().unwrap()].into();
    (config.expected_principals).insert("192.0.2.2/32".parse().unwrap(), expected_principals);
    let victim = fleet.start_as("", 1, SEARCH, config);
    // With the victim's seed, its first hello is a copy of the one that it will get from the victim.
    let sources = issue(&fleet.issuer, INDEX, LIFETIME_S);
    let reflector = fleet.start_with(
        (&format_default_name(get_address(1), 1), 2),
        Some((create_config(Mode::Required), sources)),
        |config| (config.incarnation, config.seed) = (1, 1),
    );
    let tags = [(reflector, 1), (victim, 2)]
        .map(|(sender, host)| (fleet.network).start_send(sender, get_address(host).into(), SECOND));
    let outcome = fleet.network.wait_for_outcome(victim, tags[1].unwrap());
    assert_eq!(outcome, Err(FailureReason::Rejected));
    assert!(fleet.list_senders(victim).is_empty());
}

#[test]
fn an_authenticated_successor_stops_its_predecessor() {
    let mut fleet = Fleet::new();
    let [predecessor, _] = fleet.start_pair();
    let credentials = (
        create_config(Mode::Required),
        issue(&fleet.issuer, SEARCH, LIFETIME_S),
    );
    let successor = fleet.start_with((SEARCH, 3), Some(credentials), |config| {
        config.fencing_token = Some(1)
    });
    assert_eq!(fleet.network.send_to_host(successor, 2), Ok(()));
    assert!(fleet.network.is_superseded(predecessor));
}

#[test]
#[should_panic(expected = "journal/bugs/any-principal-stops-named-endpoint.md")]
fn report_of_a_successor_that_the_endpoint_would_not_accept_stops_nobody() {
    let (mut fleet, other_issuer) = (Fleet::new(), Issuer::new(KeyType::Ed25519));
    let owner = fleet.start(SEARCH, 1, Some(Mode::Required));
    // The peer also trusts a root of its own, which `owner` does not.
    let [peer_sources, impostor_sources] =
        [(&fleet.issuer, INDEX), (&other_issuer, SEARCH)].map(|(issuer, principal)| {
            let sources = issue(issuer, principal, LIFETIME_S);
            let sources = trust(sources, &[&fleet.issuer, &other_issuer]);
            Some((create_config(Mode::Required), sources))
        });
    fleet.start_with((INDEX, 2), peer_sources, |_| {});
    assert_eq!(fleet.network.send_to_host(owner, 2), Ok(()));
    let impostor = fleet.start_with((SEARCH, 3), impostor_sources, |config| {
        config.fencing_token = Some(1)
    });
    assert!(!fleet.network.is_superseded(owner));
    assert_eq!(fleet.network.send_to_host(impostor, 2), Ok(()));
    fleet.network.run_for(SECOND);
    assert!(
        !fleet.network.is_superseded(owner),
        "see journal/bugs/any-principal-stops-named-endpoint.md"
    );
}

#[test]
fn no_plaintext_process_stops_an_endpoint_with_credentials() {
    // The server either has no credentials itself, or passes on what a plaintext successor states.
    for (server_mode, is_partitioned) in [
        (None, false),
        (Some(Mode::Permissive), false),
        (Some(Mode::Permissive), true),
    ] {
        let mut fleet = Fleet::new();
        let owner = fleet.start(SEARCH, 1, Some(Mode::Permissive));
        fleet.start(INDEX, 2, server_mode);
        assert_eq!(fleet.network.send_to_host(owner, 2), Ok(()));
        fleet.network.processes[owner].is_partitioned = is_partitioned;
        let other = fleet.start_with((SEARCH, 3), None, |config| config.fencing_token = Some(1));
        // A rollback needs the name of a silent process.
        let has_name = fleet.network.send_to_host(other, 2).is_ok();
        assert_eq!(has_name, server_mode.is_none() || is_partitioned);
        fleet.network.processes[owner].is_partitioned = false;
        fleet.network.run_for(SECOND);
        let expected = if has_name {
            Err(FailureReason::Rejected)
        } else {
            Ok(())
        };
        assert_eq!(
            fleet.network.send_to_host(owner, 2),
            expected,
            "{server_mode:?}"
        );
        assert!(!fleet.network.is_superseded(owner));
    }
}

/// Returns a record with a valid checksum, as anyone on the path can write before the hellos.
fn build_record(frames: &[u8], position: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    record::begin(&mut bytes);
    bytes.extend_from_slice(frames);
    record::append_checksum(&mut bytes, 0, AckPolicy::Immediate, 0, position as u64);
    bytes
}

/// Connects two required endpoints while `edit` gets the stream position and the bytes of each write of
/// `writer`. Requires that the connection opens no path and stops nobody, and that a later one works.
#[track_caller]
fn assert_no_path(writer: usize, mut edit: impl FnMut(usize, &mut Vec<u8>) + 'static) {
    let mut fleet = Fleet::new();
    let pair =
        [(SEARCH, 1), (INDEX, 2)].map(|(name, host)| fleet.start(name, host, Some(Mode::Required)));
    let mut position = 0;
    fleet.network.edit_write = Some(Box::new(move |index, bytes| {
        if index == writer {
            edit(position, bytes);
            position += bytes.len();
        }
    }));
    // It ends before a second dial.
    (fleet
        .network
        .start_send(pair[0], get_address(2).into(), SECOND))
    .unwrap();
    fleet.network.run_for(2 * MILLISECOND);
    assert_eq!(pair.map(|index| fleet.count_paths(index)), [0; 2]);
    fleet.network.edit_write = None;
    fleet.network.run_for(2 * SECOND);
    assert!(!pair.iter().any(|&index| fleet.network.is_superseded(index)));
    assert_eq!(fleet.network.send_to_host(pair[0], 2), Ok(()));
}

#[test]
fn a_change_to_any_byte_of_an_offer_opens_no_path() {
    // The body follows the record's header, and the frame's type and length. Its third byte has the flags.
    let changes = (5..27).map(|offset| (offset, 1)).chain([(7, 4), (7, 0x80)]);
    for (writer, (offset, mask)) in changes.flat_map(|change| [(0, change), (1, change)]) {
        assert_no_path(writer, move |position, bytes| {
            if starts_with_offer(bytes) {
                let length = record::read_length(bytes).unwrap();
                bytes[offset] ^= mask;
                let frames = &bytes[record::HEADER_BYTES..length - record::CHECKSUM_BYTES];
                let record = build_record(frames, position);
                bytes[..length].copy_from_slice(&record);
            }
        });
    }
}

#[test]
fn a_rejection_without_a_mac_stops_nobody() {
    // It replaces the responder's first write, the start of its TLS flight, or its sealed hello.
    for (rejection, step) in [SUPERSEDED, USE_TCP]
        .into_iter()
        .flat_map(|kind| [0, 1, 2].map(|step| (kind, step)))
    {
        let mut is_done = false;
        assert_no_path(1, move |position, bytes| {
            let is_due = [true, position > 0, is_sealed_record(bytes)][step];
            if is_due && !std::mem::replace(&mut is_done, true) {
                *bytes = build_record(&[REJECT_FRAME, rejection], position);
            }
        });
    }
}

/// Returns the frames of each record without a MAC that two endpoints in `mode` write for one message.
fn capture_frames(mode: Option<Mode>) -> Vec<Vec<u8>> {
    let (mut fleet, (sender, receiver)) = (Fleet::new(), mpsc::channel());
    let [client, _] = [(SEARCH, 1), (INDEX, 2)].map(|(name, host)| fleet.start(name, host, mode));
    fleet.network.edit_write = Some(Box::new(move |index, bytes| {
        sender.send((index, bytes.clone())).unwrap()
    }));
    assert_eq!(fleet.network.send_to_host(client, 2), Ok(()));
    let (mut streams, mut frames) = ([Vec::new(), Vec::new()], Vec::new());
    (receiver.try_iter()).for_each(|(index, bytes)| streams[index].extend(bytes));
    for mut rest in streams.iter().map(Vec::as_slice) {
        while let Some(length) = record::read_length(rest).filter(|_| !is_sealed_record(rest)) {
            frames.push(rest[record::HEADER_BYTES..length - record::CHECKSUM_BYTES].to_vec());
            rest = &rest[length..];
        }
    }
    frames
}

#[test]
fn no_sequence_of_records_without_a_mac_opens_a_path() {
    // Offers with and without credentials, both hellos, `Bind`, a message, TLS flights and a `Reject`.
    let mut frames = [None, Some(Mode::Required)].map(capture_frames).concat();
    frames.push(vec![REJECT_FRAME, SUPERSEDED]);
    for seed in 0..300 {
        let (frames, mut random) = (frames.clone(), fastrand::Rng::with_seed(seed));
        // The forgery replaces everything from the first write, from the second, or from the sealed hello.
        let (step, mut is_forging) = (random.usize(..3), false);
        assert_no_path(random.usize(..2), move |position, bytes| {
            let has_hello = (0..bytes.len()).any(|start| is_sealed_record(&bytes[start..]));
            is_forging |= has_hello || [true, position > 0, false][step];
            if is_forging {
                bytes.clear();
                for _ in 0..random.usize(1..5) {
                    let mut frame = random.choice(&frames).unwrap().clone();
                    if let Some(byte) = frame.get_mut(random.usize(..100)) {
                        *byte = random.u8(..);
                    }
                    bytes.extend(build_record(&frame, position + bytes.len()));
                }
            }
        });
    }
}

#[test]
fn a_rollout_and_a_rollback_fail_no_message() {
    let (mut fleet, names) = (Fleet::new(), [(SEARCH, 1), (INDEX, 2)]);
    let mut pair = names.map(|(name, host)| fleet.start(name, host, None));
    let (permissive, required) = (Some(Mode::Permissive), Some(Mode::Required));
    let mut modes = [None; 2];
    for mode in [permissive, required, permissive, None] {
        for (side, (name, host)) in names.into_iter().enumerate() {
            let now = fleet.network.now;
            (fleet.network.processes[pair[side]].engine).shut_down(now, now + SECOND);
            fleet.network.run_for(100 * MILLISECOND);
            fleet.network.kill_process(pair[side]);
            let (other, destination) = (pair[1 - side], get_address(host).into());
            let tag = fleet.network.start_send(other, destination, 5 * SECOND);
            (pair[side], modes[side]) = (fleet.start(name, host, mode), mode);
            assert_eq!(fleet.network.wait_for_outcome(other, tag.unwrap()), Ok(()));
            assert_eq!(fleet.network.send_to_host(pair[side], 3 - host), Ok(()));
            let expected = (!modes.contains(&None)).then_some(name);
            assert_eq!(fleet.list_senders(other).last(), Some(&expected));
        }
    }
}

#[test]
fn a_new_leaf_and_a_new_root_fail_no_message() {
    let mut fleet = Fleet::new();
    let (pair, new) = (fleet.start_pair(), Issuer::new(KeyType::Ed25519));
    for step in 0..3 {
        for (index, principal) in pair.into_iter().zip([SEARCH, INDEX]) {
            let old = &fleet.issuer;
            let sources = match step {
                0 => trust(issue(old, principal, LIFETIME_S), &[old, &new]),
                1 => trust(issue(&new, principal, LIFETIME_S), &[old, &new]),
                _ => issue(&new, principal, LIFETIME_S),
            };
            fleet.reload(index, sources);
            assert_eq!(fleet.network.send_to_host(pair[0], 2), Ok(()));
        }
        assert_eq!(fleet.count_paths(pair[1]), 1);
    }
}

#[test]
fn a_removed_root_ends_only_the_paths_that_need_it() {
    let (mut fleet, other) = (Fleet::new(), Issuer::new(KeyType::Ed25519));
    let [client, server] = fleet.start_pair();
    let trust_both = |sources| trust(sources, &[&other, &fleet.issuer]);
    let [server_sources, guest_sources] = [
        issue(&fleet.issuer, INDEX, LIFETIME_S),
        issue(&other, SEARCH, LIFETIME_S),
    ]
    .map(trust_both);
    fleet.reload(server, server_sources);
    let guest = fleet.start_with(
        ("", 3),
        Some((create_config(Mode::Required), guest_sources)),
        |_| {},
    );
    assert_eq!(fleet.network.send_to_host(guest, 2), Ok(()));

    fleet.reload(server, issue(&fleet.issuer, INDEX, LIFETIME_S));
    fleet.assert_refused(guest, 2, server, "no trust root");
    assert_eq!(fleet.network.send_to_host(client, 2), Ok(()));
    assert_eq!(fleet.count_paths(client), 1);
}

#[test]
fn an_expiry_ends_a_path_until_the_certificate_is_replaced() {
    let mut fleet = Fleet::new();
    let [client, server] = fleet.start_pair();
    fleet.reload(server, issue(&fleet.issuer, INDEX, 2 * LIFETIME_S));
    for elapsed_s in [LIFETIME_S * 89 / 100, LIFETIME_S * 95 / 100, LIFETIME_S] {
        fleet.set_elapsed_time(elapsed_s);
        assert_eq!(fleet.network.send_to_host(client, 2), Ok(()));
        assert_eq!(fleet.count_paths(server), 1);
    }
    fleet.set_elapsed_time(LIFETIME_S + 1);
    fleet.assert_refused(client, 2, server, "expired");
    fleet.reload(client, issue(&fleet.issuer, SEARCH, 2 * LIFETIME_S));
    fleet.network.run_for(SECOND);
    assert_eq!(fleet.network.send_to_host(client, 2), Ok(()));
}

#[test]
fn renewed_certificates_keep_a_path_that_no_dial_could_replace() {
    let mut fleet = Fleet::new();
    let pair = fleet.start_pair();
    fleet.network.is_table_full = true;
    for round in 1..=3 {
        for (index, principal) in pair.into_iter().zip([SEARCH, INDEX]) {
            fleet.reload(
                index,
                issue(&fleet.issuer, principal, (round + 1) * LIFETIME_S),
            );
        }
        fleet.set_elapsed_time(round * LIFETIME_S + 1);
        assert_eq!(fleet.network.send_to_host(pair[0], 2), Ok(()));
        let destination = Destination::Name(SEARCH);
        assert_eq!(
            fleet.network.send_message(pair[1], destination, SECOND),
            Ok(())
        );
    }
    // The last renewal expires like any certificate.
    fleet.network.is_table_full = false;
    fleet.reload(pair[1], issue(&fleet.issuer, INDEX, 5 * LIFETIME_S));
    fleet.set_elapsed_time(4 * LIFETIME_S + 1);
    fleet.assert_refused(pair[0], 2, pair[1], "expired");
}

#[test]
fn invalid_credentials_or_another_principal_leave_the_previous_ones() {
    let mut fleet = Fleet::new();
    let server = fleet.start(INDEX, 2, Some(Mode::Required));
    let mismatched = PemSources {
        private_key: issue(&fleet.issuer, INDEX, LIFETIME_S).private_key,
        ..issue(&fleet.issuer, INDEX, LIFETIME_S)
    };
    for (host, sources, cause) in [
        (3, mismatched, "not the key of"),
        (
            4,
            issue(&fleet.issuer, SEARCH, LIFETIME_S),
            "restart the endpoint",
        ),
    ] {
        fleet.reload(server, sources);
        let error = fleet.reloaders[server]
            .as_ref()
            .unwrap()
            .get_error()
            .unwrap();
        assert!(error.contains(cause), "{error}");
        let client = fleet.start_as("", host, SEARCH, create_config(Mode::Required));
        assert_eq!(fleet.network.send_to_host(client, 2), Ok(()));
    }
}

#[test]
fn responder_signs_for_the_newest_dial_first_and_for_no_abandoned_one() {
    let mut fleet = Fleet::new();
    let server = fleet.start(INDEX, 1, Some(Mode::Required));
    let clients =
        [2, 3, 4].map(|host| fleet.start_as("", host, SEARCH, create_config(Mode::Required)));
    let network = &mut fleet.network;
    network.processes[server].is_running = false;
    let tags = clients.map(|client| {
        let tag = network.start_send(client, Destination::Address(get_address(1)), 10 * SECOND);
        network.run_for(10 * MILLISECOND);
        tag.unwrap()
    });
    // Each client abandons two dials.
    network.run_for(1200 * MILLISECOND);
    network.processes[server].is_running = true;
    for (client, tag) in clients.into_iter().zip(tags) {
        assert_eq!(network.wait_for_outcome(client, tag), Ok(()));
    }
    let server = &network.processes[server];
    assert_eq!(server.engine.get_counters().tls_flights, 2 * 3);
    let senders = server.events.iter().filter_map(|event| match event {
        Event::Message(message) => Some(message.from.name.split_once('@')?.0.to_owned()),
        _ => None,
    });
    let expected_senders = [4, 3, 2].map(|host| get_address(host).to_string());
    assert_eq!(Vec::from_iter(senders), expected_senders);
}
