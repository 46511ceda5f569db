//! Backlogs in an `Endpoint`'s handle: of received messages, and of sends that wait for capacity.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures_util::FutureExt;
use tframe::{Config, Delivery, MemoryNetwork};

use crate::support::*;

#[test]
fn calls_that_expire_behind_a_slow_reader_are_safe_to_repeat() {
    const READ_COUNT: usize = 8;
    let pair = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let client = pair.client.with_timeout(Duration::from_secs(8));
    let calls = Vec::from_iter((0..300).map(|_| client.call(pair.address, b"request").unwrap()));
    for _ in 0..READ_COUNT {
        std::thread::sleep(LONGER_THAN_LEASE);
        let request = pair.server.recv_timeout(TIMEOUT).unwrap();
        pair.server.reply(&request, b"reply").unwrap();
    }
    let failures = calls.into_iter().filter_map(|call| call.wait().err());
    let unknown_count = (failures.filter(|failure| failure.delivery != Delivery::No)).count();
    // The handle may hold the smallest window.
    assert!(
        unknown_count <= 4,
        "unknown_count = {unknown_count}; see journal/bugs/slow-reader-gives-unknown-outcomes.md"
    );
}

#[derive(Default)]
struct WakeCounter(AtomicUsize);

impl Wake for WakeCounter {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

#[test]
#[should_panic(expected = "journal/bugs/waiters-for-paused-peer-stall-others.md")]
fn calls_to_one_peer_wake_no_waiter_for_another() {
    const WAITER_COUNT: usize = 100;
    let (network, mut config) = (MemoryNetwork::new(), Config::default());
    config.limits.short_messages_per_peer = 1;
    let pair = connect_in_memory(&network, &config);
    spawn_echo_server(&pair.server);
    let idle_server = bind_in_memory(&network, "192.0.2.3:7000", &config);
    let idle_address = idle_server.get_info().address;
    let unread_call = pair.client.call(idle_address, b"unread").unwrap();

    let counter = Arc::new(WakeCounter::default());
    let waker = Waker::from(counter.clone());
    let mut waiters = Vec::from_iter((0..WAITER_COUNT).map(|_| {
        pair.client
            .call_when_ready(idle_address, b"waiting")
            .boxed()
    }));
    for _ in 0..20 {
        for waiter in &mut waiters {
            assert!(
                waiter
                    .poll_unpin(&mut Context::from_waker(&waker))
                    .is_pending()
            );
        }
        check_echoes(&pair.client, pair.address, [100]);
    }
    let wake_count = counter.0.load(Ordering::Relaxed);
    drop(waiters);
    unread_call.cancel();
    pair.server.shut_down_blocking(Duration::ZERO);
    assert!(
        wake_count <= WAITER_COUNT,
        "wake_count = {wake_count}; see journal/bugs/waiters-for-paused-peer-stall-others.md"
    );
}
