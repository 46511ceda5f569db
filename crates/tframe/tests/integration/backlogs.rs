//! Sends that wait for capacity in an `Endpoint`'s handle.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures_util::FutureExt;
use tframe::{Config, MemoryNetwork};

use crate::support::*;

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
