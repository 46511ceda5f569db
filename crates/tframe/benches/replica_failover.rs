//! The worst query through a `ReplicaSet` while one of three replicas is killed, paused, rolled or cut off.
//!
//! The replicas are threads on a `MemoryNetwork`, or with the argument `tcp` on loopback. Queries are due
//! every millisecond, and their latency counts from then.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Sender};
use std::thread::sleep;
use std::time::{Duration, Instant};

use tframe::{Config, Endpoint, Event, MemoryNetwork, Poller, ReplicaSet, SendOptions};

const QUERY_COUNT: u32 = 5000;
const QUERY_INTERVAL: Duration = Duration::from_millis(1);
const FAULT_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    Kill,
    Pause,
    Roll,
    CutOff,
}

/// `None` stands for loopback.
fn bind_poller(network: &Option<MemoryNetwork>, address: SocketAddr) -> Poller {
    let pollers = match network {
        Some(network) => network.bind(address, &Config::default()),
        None => Poller::bind(
            address,
            &Config {
                tcp_only: true,
                ..Config::default()
            },
        ),
    };
    pollers.unwrap().remove(0)
}

/// Starts an echo server, which carries out the faults that it is sent.
fn start_replica(network: Option<MemoryNetwork>, address: SocketAddr) -> Sender<Fault> {
    let (sender, faults) = mpsc::channel();
    let mut poller = bind_poller(&network, address);
    std::thread::spawn(move || {
        loop {
            match faults.try_recv() {
                Ok(Fault::Pause) => sleep(FAULT_DURATION),
                Ok(Fault::Roll) => poller.shut_down(FAULT_DURATION),
                Ok(Fault::Kill) => {
                    drop(poller);
                    sleep(FAULT_DURATION);
                    poller = bind_poller(&network, address);
                }
                Err(mpsc::TryRecvError::Disconnected) => return,
                _ => {}
            }
            if poller.is_closed() {
                drop(poller);
                poller = bind_poller(&network, address);
            }
            poller.wait(Some(QUERY_INTERVAL));
            while let Some(event) = poller.poll_event() {
                if let Event::Message(request) = event {
                    _ = poller.reply(request.id, &request.data, SendOptions::default());
                }
            }
        }
    });
    sender
}

async fn measure_fault(is_tcp: bool, fault: Fault, is_idempotent: bool, port: u16) {
    let network = (!is_tcp).then(MemoryNetwork::new);
    let addresses = [1, 2, 3].map(|host| SocketAddr::from(([127, 0, 0, host], port)));
    let servers = addresses.map(|address| start_replica(network.clone(), address));
    let client = Endpoint::start(vec![bind_poller(&network, ([127, 0, 0, 4], 0).into())]).unwrap();
    sleep(Duration::from_millis(400));
    let mut replicas = ReplicaSet::new(&client, addresses).with_timeout(FAULT_DURATION / 2);
    if is_idempotent {
        replicas = replicas.with_idempotent_calls();
    }
    sleep(Duration::from_millis(100));
    let (start, attempt_count) = (Instant::now(), Arc::new(AtomicUsize::new(0)));
    let mut queries = tokio::task::JoinSet::new();
    for index in 0..QUERY_COUNT {
        let due_time = start + index * QUERY_INTERVAL;
        tokio::time::sleep_until(due_time.into()).await;
        match (fault, index, &network) {
            (Fault::CutOff, 1000 | 3000, Some(network)) => {
                network.set_connected(addresses[0].ip(), index == 3000)
            }
            (Fault::Roll, 1000 | 2000 | 3000, _) | (_, 1000, _) => {
                servers[index as usize / 1000 - 1].send(fault).unwrap()
            }
            _ => {}
        }
        let (replicas, attempt_count) = (replicas.clone(), attempt_count.clone());
        queries.spawn(async move {
            let attempts = replicas.run_attempts(|endpoint, address| {
                attempt_count.fetch_add(1, Ordering::Relaxed);
                async move { endpoint.call(address, &[7; 400])?.await }
            });
            let has_failed = attempts.await.is_err();
            (due_time.elapsed(), has_failed)
        });
    }
    let results = queries.join_all().await;
    let extra_count = attempt_count.load(Ordering::Relaxed) - QUERY_COUNT as usize;
    println!(
        "{fault:?}, idempotent = {is_idempotent}: worst {:.1?}, {} failed, {:.2}% more calls",
        results.iter().map(|result| result.0).max().unwrap(),
        results.iter().filter(|result| result.1).count(),
        100.0 * extra_count as f64 / f64::from(QUERY_COUNT)
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let is_tcp = std::env::args().any(|argument| argument == "tcp");
    let faults = [
        Fault::None,
        Fault::Kill,
        Fault::Pause,
        Fault::Roll,
        Fault::CutOff,
    ];
    let cases = [true, false]
        .into_iter()
        .flat_map(|is_idempotent| faults.map(|fault| (fault, is_idempotent)));
    for (port, (fault, is_idempotent)) in (17_000..).zip(cases) {
        if !(is_tcp && fault == Fault::CutOff) {
            measure_fault(is_tcp, fault, is_idempotent, port).await;
        }
    }
}
