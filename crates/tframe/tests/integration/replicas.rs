//! Balancing, retries, hedges and discovery of a `ReplicaSet`.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::FutureExt;
use tframe::{
    Bytes, Config, Delivery, Endpoint, Failure, FailureReason, MemoryNetwork, Received, ReplicaSet,
    block_on,
};
use tower::discover::Change;

use crate::support::*;

const REFUSAL: Failure = Failure {
    reason: FailureReason::Unreachable,
    delivery: Delivery::No,
};
const OVERLOAD: Failure = Failure {
    reason: FailureReason::Backpressure,
    delivery: Delivery::No,
};
const REPLY_FAILURE: Failure = Failure {
    reason: FailureReason::ReplyFailed,
    delivery: Delivery::Yes,
};

struct Fixture {
    network: MemoryNetwork,
    client: Endpoint,
    servers: [Endpoint; 3],
    replicas: ReplicaSet,
}

impl Fixture {
    fn new() -> Self {
        let (network, config) = (MemoryNetwork::new(), Config::default());
        let client = bind_in_memory(&network, "192.0.2.100:0", &config);
        let servers = [1, 2, 3].map(|host| {
            let server = bind_in_memory(&network, &format!("192.0.2.{host}:0"), &config);
            Pair::new(client.clone(), server).connect().server
        });
        let replicas = ReplicaSet::new(&client, servers.iter().map(get_address));
        Self {
            network,
            client,
            servers,
            replicas,
        }
    }

    /// Returns the next request, and the index of its server.
    fn wait_for_request(&self) -> (usize, Received) {
        let requests = self.servers.iter().map(|server| server.recv().boxed());
        let (request, index, _) = block_on(futures_util::future::select_all(requests));
        (index, request.unwrap())
    }
}

fn get_address(endpoint: &Endpoint) -> SocketAddr {
    endpoint.get_info().address
}

fn spawn_call(replicas: &ReplicaSet) -> std::thread::JoinHandle<Result<Bytes, Failure>> {
    let mut replicas = replicas.clone();
    std::thread::spawn(move || block_on(tower::Service::call(&mut replicas, "request".into())))
}

#[test]
fn open_calls_spread_over_the_replicas() {
    let fixture = Fixture::new();
    let calls = Vec::from_iter(
        (0..30).map(|_| (spawn_call(&fixture.replicas), fixture.wait_for_request())),
    );
    for expected_index in 0..3 {
        assert!(calls.iter().any(|(_, (index, _))| *index == expected_index));
    }
    for (call, (index, request)) in calls {
        fixture.servers[index].reply(&request, b"reply").unwrap();
        assert_eq!(call.join().unwrap().unwrap(), "reply");
    }
}

#[test]
fn undelivered_call_is_repeated_at_another_replica() {
    let Fixture {
        servers, replicas, ..
    } = &Fixture::new();
    let echo_server = spawn_echo_server(&servers[2]);
    servers[..2]
        .iter()
        .for_each(|server| server.shut_down_blocking(TIMEOUT));
    for _ in 0..50 {
        let reply = block_on(replicas.call("request".into())).unwrap();
        assert_eq!(reply.from.address, get_address(&servers[2]));
    }
    servers[2].shut_down_blocking(TIMEOUT);
    assert_eq!(echo_server.join().unwrap(), 50);
    assert_eq!(spawn_call(replicas).join().unwrap(), Err(REFUSAL));
}

#[test]
fn delivered_call_is_neither_hedged_nor_repeated() {
    let fixture = Fixture::new();
    let call = spawn_call(&fixture.replicas);
    let request = fixture.wait_for_request();
    std::thread::sleep(Duration::from_millis(300));
    drop(request);
    assert_eq!(call.join().unwrap(), Err(REPLY_FAILURE));
    assert!(
        fixture
            .servers
            .iter()
            .all(|server| server.try_recv().is_none())
    );
}

#[test]
fn slow_idempotent_call_is_hedged_and_the_other_attempt_cancelled() {
    let fixture = Fixture::new();
    let call = spawn_call(&fixture.replicas.with_idempotent_calls());
    let [(slow_index, slow_request), (index, request)] =
        [(); 2].map(|()| fixture.wait_for_request());
    assert_ne!(slow_index, index);
    fixture.servers[index].reply(&request, b"hedge").unwrap();
    assert_eq!(call.join().unwrap().unwrap(), "hedge");
    block_on(fixture.servers[slow_index].wait_for_cancellation(&slow_request));
    assert!(!slow_request.get_remaining_time().unwrap().is_zero());
}

#[test]
fn failure_of_an_idempotent_call_has_the_delivery_of_any_attempt() {
    let fixture = Fixture::new();
    // The two replicas that refuse answer their probes, and so get a second attempt each.
    let mut outcomes = [REFUSAL, REPLY_FAILURE, REFUSAL, REFUSAL, REFUSAL].into_iter();
    let replicas = fixture.replicas.with_idempotent_calls();
    let attempts =
        replicas.run_attempts(|_, _| std::future::ready(Err::<(), _>(outcomes.next().unwrap())));
    assert_eq!(block_on(attempts), Err(REPLY_FAILURE));
    assert_eq!(outcomes.next(), None);
}

#[test]
fn retries_stay_within_their_budget() {
    const CALL_COUNT: usize = 10_000;
    let (fixture, mut attempt_count) = (Fixture::new(), 0);
    for _ in 0..CALL_COUNT {
        let attempts = fixture.replicas.run_attempts(|_, _| {
            attempt_count += 1;
            std::future::ready(Err::<(), _>(OVERLOAD))
        });
        assert_eq!(block_on(attempts), Err(OVERLOAD));
    }
    assert!(
        (CALL_COUNT * 11 / 10..CALL_COUNT * 3 / 2).contains(&attempt_count),
        "{attempt_count}"
    );
}

#[test]
fn outage_of_all_replicas_leaves_the_retry_budget_for_later_calls() {
    let replicas = Fixture::new().replicas.with_fail_fast();
    let count_attempts = |failure| {
        let mut attempt_count = 0;
        let attempts = replicas.run_attempts(|_, _| {
            attempt_count += 1;
            std::future::ready(Err::<(), _>(failure))
        });
        assert_eq!(block_on(attempts), Err(failure));
        attempt_count
    };
    for index in 0..1000 {
        assert!(count_attempts(REFUSAL) >= 3, "call {index}");
    }
    assert_eq!(count_attempts(OVERLOAD), 3);
}

#[test]
fn idempotent_calls_pass_a_replica_that_is_cut_off() {
    let Fixture {
        network,
        servers,
        replicas,
        ..
    } = &Fixture::new();
    servers
        .iter()
        .for_each(|server| drop(spawn_echo_server(server)));
    let replicas = replicas.with_idempotent_calls();
    network.set_connected(get_address(&servers[0]).ip(), false);
    for _ in 0..50 {
        assert_eq!(
            block_on(replicas.call("request".into())).unwrap().data,
            "request"
        );
    }
}

#[test]
fn only_replica_is_awaited_through_an_outage() {
    let Fixture {
        network,
        servers,
        replicas,
        ..
    } = &Fixture::new();
    let address = get_address(&servers[0]);
    replicas.set_addresses([address]);
    network.set_connected(address.ip(), false);
    let call = spawn_call(&replicas.with_timeout(TIMEOUT));
    // A fail-fast call that has been transmitted fails after about 0.9 s.
    std::thread::sleep(Duration::from_millis(1500));
    network.set_connected(address.ip(), true);
    servers[0]
        .reply(&servers[0].recv_timeout(TIMEOUT).unwrap(), b"reply")
        .unwrap();
    assert_eq!(call.join().unwrap().unwrap(), "reply");
}

#[test]
fn set_follows_a_stream_of_addresses() {
    let Fixture {
        servers, replicas, ..
    } = &Fixture::new();
    let address = get_address(&servers[1]);
    block_on(replicas.follow_addresses(futures_util::stream::iter([vec![], vec![address; 2]])));
    assert_eq!(replicas.list_addresses(), [address]);
    replicas.set_addresses([]);
    assert_eq!(spawn_call(replicas).join().unwrap(), Err(REFUSAL));
}

#[test]
fn set_follows_a_tower_discovery_until_its_error() {
    let Fixture {
        servers, replicas, ..
    } = &Fixture::new();
    let addresses = servers.each_ref().map(get_address);
    let changes = [
        Ok(Change::Insert("kept", addresses[0])),
        Ok(Change::Insert("removed", addresses[1])),
        Ok(Change::Insert("kept", addresses[2])),
        Ok(Change::Remove("removed")),
        Err("the discovery failed"),
    ];
    let result = block_on(replicas.follow_discovery(futures_util::stream::iter(changes)));
    assert_eq!(result, Err("the discovery failed"));
    assert_eq!(replicas.list_addresses(), [addresses[2]]);
}

#[test]
fn call_waits_for_a_starting_replica_although_the_others_are_cut_off_or_down() {
    let Fixture {
        network,
        servers,
        replicas,
        ..
    } = Fixture::new();
    let addresses = servers.each_ref().map(get_address);
    servers
        .iter()
        .for_each(|server| server.shut_down_blocking(TIMEOUT));
    drop(servers);
    network.set_connected(addresses[0].ip(), false);
    assert_eq!(
        spawn_call(&replicas.with_fail_fast()).join().unwrap(),
        Err(REFUSAL)
    );
    let successor = bind_in_memory(&network, &addresses[1].to_string(), &Config::default());
    let call = spawn_call(&replicas);
    successor
        .reply(&successor.recv_timeout(TIMEOUT).unwrap(), b"reply")
        .unwrap();
    assert_eq!(call.join().unwrap().unwrap(), "reply");
}

/// A name whose addresses the test sets. It counts its lookups.
#[derive(Clone, Default)]
struct ChangingName(Arc<Mutex<(Vec<SocketAddr>, usize)>>);

impl ToSocketAddrs for ChangingName {
    type Iter = std::vec::IntoIter<SocketAddr>;

    fn to_socket_addrs(&self) -> io::Result<Self::Iter> {
        let (addresses, lookup_count) = &mut *self.0.lock().unwrap();
        *lookup_count += 1;
        Ok(addresses.clone().into_iter())
    }
}

#[test]
fn set_follows_its_name_and_outlasts_a_failed_lookup() {
    let (
        Fixture {
            client, servers, ..
        },
        name,
    ) = (&Fixture::new(), ChangingName::default());
    let set_addresses = |addresses: &[SocketAddr]| *name.0.lock().unwrap() = (addresses.into(), 0);
    let resolve = || ReplicaSet::resolve(client, name.clone(), Duration::from_millis(1));
    set_addresses(&["[2001:db8::1]:7000".parse().unwrap()]);
    resolve().unwrap_err();
    let addresses = servers.each_ref().map(get_address);
    set_addresses(&addresses[..1]);
    let replicas = resolve().unwrap();
    for (resolved, expected) in [(&addresses[1..], &addresses[1..]), (&[], &addresses[1..])] {
        set_addresses(resolved);
        wait_until("the name is resolved twice", || {
            name.0.lock().unwrap().1 >= 2
        });
        assert_eq!(replicas.list_addresses(), expected);
    }
    drop(replicas);
    wait_until("the lookups have ended", || Arc::strong_count(&name.0) == 1);
}

#[test]
fn failed_lookup_of_one_name_does_not_delay_the_change_of_another() {
    let Fixture {
        client, servers, ..
    } = &Fixture::new();
    let addresses = servers.each_ref().map(get_address);
    let names = [0, 1].map(|index| ChangingName(Arc::new(Mutex::new((vec![addresses[index]], 0)))));
    let replicas =
        ReplicaSet::resolve_all(client, names.to_vec(), Duration::from_millis(1)).unwrap();
    assert_eq!(replicas.list_addresses(), addresses[..2]);
    names[0].0.lock().unwrap().0.clear();
    names[1].0.lock().unwrap().0 = vec![addresses[2]];
    wait_until("the second name has changed", || {
        replicas.list_addresses() == [addresses[0], addresses[2]]
    });
}

#[test]
fn blocked_lookup_of_one_name_does_not_delay_the_change_of_another() {
    let Fixture {
        client, servers, ..
    } = &Fixture::new();
    let addresses = servers.each_ref().map(get_address);
    let names = [0, 1].map(|index| ChangingName(Arc::new(Mutex::new((vec![addresses[index]], 0)))));
    let replicas =
        ReplicaSet::resolve_all(client, names.to_vec(), Duration::from_millis(1)).unwrap();
    let _blocked_name = names[0].0.lock().unwrap();
    // One change could belong to a round of lookups that has already passed the first name.
    for address in [addresses[2], addresses[1]] {
        names[1].0.lock().unwrap().0 = vec![address];
        wait_until("the second name has changed", || {
            replicas.list_addresses() == [addresses[0], address]
        });
    }
}

#[test]
fn overload_is_reported_without_a_wait_for_a_replica_that_is_down() {
    let Fixture { replicas, .. } = &Fixture::new();
    // Every replica would answer a probe, and then get a second attempt.
    for overloaded_index in 0..3 {
        let mut attempt_count = 0;
        let result = block_on(replicas.run_attempts(|_, _| {
            let failure = if attempt_count == overloaded_index {
                OVERLOAD
            } else {
                REFUSAL
            };
            attempt_count += 1;
            async move { Err::<(), _>(failure) }
        }));
        assert_eq!((result, attempt_count), (Err(OVERLOAD), 3));
    }
}
