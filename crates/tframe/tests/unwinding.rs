//! A process of its own, because it wraps its panic hook at its first loan to tokio.

use std::net::SocketAddr;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use tframe::{Config, Endpoint, MemoryNetwork};

struct CallsOnDrop(Endpoint, SocketAddr);

impl Drop for CallsOnDrop {
    fn drop(&mut self) {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap();
        runtime.block_on(async {
            let end = Instant::now() + Duration::from_millis(500);
            while Instant::now() < end {
                _ = self.0.call(self.1, b"").unwrap().await;
            }
        });
    }
}

#[test]
fn first_loan_during_unwinding_causes_no_panic() {
    static PANIC_COUNT: AtomicUsize = AtomicUsize::new(0);
    let default_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        PANIC_COUNT.fetch_add(1, Ordering::Relaxed);
        default_hook(info);
    }));
    let network = MemoryNetwork::new();
    let [client, server] = ["192.0.2.1:0", "192.0.2.2:0"]
        .map(|address| network.bind_endpoint(address, &Config::default()).unwrap());
    let caller = CallsOnDrop(client, server.get_info().address);
    std::thread::spawn(move || {
        while let Some(request) = server.recv_blocking() {
            _ = server.reply(&request, b"");
        }
    });
    _ = panic::catch_unwind(AssertUnwindSafe(move || {
        let _caller = caller;
        // This does not call the hook.
        panic::resume_unwind(Box::new(()))
    }));
    assert_eq!(PANIC_COUNT.load(Ordering::Relaxed), 0);
}
