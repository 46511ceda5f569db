//! The events that a driver reports on DPDK's own threads.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Sender};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use crate::eal::lock_control;
use crate::ffi;

/// Bounds the wait for an engine that is not polled, or for a close that waits for the callback.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(2);

pub enum Request {
    /// The driver is about to rebuild its rings. It waits until the sender is dropped.
    Suspend(Sender<()>),
    Reopen,
    /// An engine asks for a rule that directs a flow to a queue.
    Rule(tframe_io::RuleKey, usize),
    Stop,
}

/// By port identifier.
fn lock_subscribers() -> MutexGuard<'static, BTreeMap<u16, Sender<Request>>> {
    static SUBSCRIBERS: Mutex<BTreeMap<u16, Sender<Request>>> = Mutex::new(BTreeMap::new());
    SUBSCRIBERS.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn subscribe_port(port: u16, sender: Sender<Request>) {
    lock_subscribers().insert(port, sender);
    let _guard = lock_control();
    // SAFETY: The port is open, and the lock is held.
    unsafe { ffi::tframe_watch_resets(port, handle_reset) };
}

extern "C" fn handle_reset(port: u16, is_recovering: bool) {
    let (acknowledgment, receiver) = mpsc::channel();
    let request = is_recovering
        .then_some(acknowledgment)
        .map_or(Request::Reopen, Request::Suspend);
    let subscriber = lock_subscribers().get(&port).cloned();
    if subscriber.is_some_and(|subscriber| subscriber.send(request).is_ok()) {
        _ = receiver.recv_timeout(SUSPENSION_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use std::ffi::{c_char, c_int, c_void};

    use super::*;

    const INTR_RESET: c_int = 3;
    const INTR_RMV: c_int = 6;
    const ERR_RECOVERING: c_int = 12;
    const RECOVERY_SUCCESS: c_int = 13;

    unsafe extern "C" {
        fn rte_eth_dev_allocated(name: *const c_char) -> *mut c_void;
        fn rte_eth_dev_callback_process(
            device: *mut c_void,
            event: c_int,
            result: *mut c_void,
        ) -> c_int;
    }

    #[test]
    fn events_of_a_driver_become_requests() {
        crate::eal::initialize_eal(&["--no-pci", "--no-huge", "-m", "64"].map(String::from))
            .unwrap();
        let port = crate::port::Port::probe("net_null0").unwrap();
        let (sender, requests) = mpsc::channel();
        subscribe_port(port.id, sender);
        let driver = std::thread::spawn(|| {
            for event in [INTR_RESET, ERR_RECOVERING, RECOVERY_SUCCESS, INTR_RMV] {
                // SAFETY: The port exists, and drivers make this call from any thread.
                unsafe {
                    rte_eth_dev_callback_process(
                        rte_eth_dev_allocated(c"net_null0".as_ptr()),
                        event,
                        std::ptr::null_mut(),
                    )
                };
            }
        });
        let receive_request = || requests.recv_timeout(Duration::from_secs(10)).unwrap();
        assert!(matches!(receive_request(), Request::Reopen));
        let suspension = receive_request();
        assert!(matches!(suspension, Request::Suspend(_)));
        assert!(
            requests.recv_timeout(Duration::from_millis(50)).is_err(),
            "the driver must wait"
        );
        drop(suspension);
        assert!(matches!(receive_request(), Request::Reopen));
        assert!(matches!(receive_request(), Request::Reopen));
        driver.join().unwrap();
    }
}
