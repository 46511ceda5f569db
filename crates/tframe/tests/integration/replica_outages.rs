//! Calls of a `ReplicaSet` whose replica is cut off.

use std::thread;
use std::time::Duration;

use futures_util::FutureExt;
use tframe::{Config, MemoryNetwork, ReplicaSet, block_on};

use crate::support::*;

#[test]
#[should_panic(expected = "journal/bugs/replica-outage-fails-open-calls.md")]
fn call_that_cannot_be_repeated_outlasts_an_outage_of_its_replica() {
    let (network, config) = (MemoryNetwork::new(), Config::default());
    let client = bind_in_memory(&network, "192.0.2.100:0", &config);
    let servers = [1, 2].map(|host| {
        let server = bind_in_memory(&network, &format!("192.0.2.{host}:0"), &config);
        Pair::new(client.clone(), server).connect().server
    });
    let addresses = servers.each_ref().map(|server| server.get_info().address);
    let mut replicas = ReplicaSet::new(&client, addresses);
    let call =
        thread::spawn(move || block_on(tower::Service::call(&mut replicas, "request".into())));
    let requests = servers.iter().map(|server| server.recv().boxed());
    let (request, index, _) = block_on(futures_util::future::select_all(requests));

    network.set_connected(addresses[index].ip(), false);
    thread::sleep(Duration::from_secs(5));
    network.set_connected(addresses[index].ip(), true);
    // A failed reply shows in the call's outcome.
    _ = servers[index].reply(&request.unwrap(), b"reply");
    assert_eq!(
        call.join().unwrap(),
        Ok("reply".into()),
        "see journal/bugs/replica-outage-fails-open-calls.md"
    );
}
