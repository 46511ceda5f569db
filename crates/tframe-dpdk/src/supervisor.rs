//! The thread that makes a port's slow control calls, and opens the port again after a reset or a
//! change of its TAP interface. Closing and probing works with every driver, unlike `rte_eth_dev_reset`.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use tframe_io::exception::{Tap, TapBinding};
use tframe_io::{Context, DeviceInfo, Error, RuleCache, RuleTable, get_time};

use crate::events::{self, Request};
use crate::flow_table::open_rule_table;
use crate::port::Port;
use crate::slot::Slot;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const WITHDRAWAL_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The thread sleeps this long after requests that need no rule, so that engines rarely have to wake it.
const RULE_REQUEST_INTERVAL: Duration = Duration::from_millis(1);

pub struct Supervisor {
    pub port_arguments: String,
    pub binding: TapBinding,
    pub slots: Vec<Arc<Slot>>,
    pub sender: Sender<Request>,
    pub port: Option<Arc<Port>>,
    /// Present if the open port has flow rules and several queues.
    pub rules: Option<(RuleCache, Box<dyn RuleTable>)>,
    pub multicast_addresses: Vec<[u8; 6]>,
}

/// Dropping it closes the port.
pub struct SupervisorThread(Sender<Request>, Option<JoinHandle<()>>);

impl Drop for SupervisorThread {
    fn drop(&mut self) {
        _ = self.0.send(Request::Stop);
        _ = self.1.take().map(JoinHandle::join);
    }
}

impl Supervisor {
    /// Opens the port, and gives each engine its queues.
    pub fn open_port(&mut self, tap: Tap) -> Result<DeviceInfo, Error> {
        let binding = tap.get_binding();
        let address = tap.get_address();
        let (port, devices, mut info) =
            crate::start_port(tap, &self.port_arguments, self.slots.len())
                .inspect_err(|_| self.binding.restore_mtu())?;
        self.binding = binding;
        events::subscribe_port(port.id, self.sender.clone());
        self.rules = (self.slots.len() > 1)
            .then(|| open_rule_table(&self.port_arguments, &port, address))
            .flatten()
            .map(|table| (RuleCache::default(), table));
        info.description += match self.rules {
            Some(_) => ", flow rules",
            None => ", no flow rules",
        };
        for (slot, mut device) in self.slots.iter().zip(devices) {
            device.rule_requests = self.rules.as_ref().map(|_| self.sender.clone());
            slot.replace_device(Some(device));
        }
        self.port = Some(port);
        self.multicast_addresses.clear();
        self.update_port();
        Ok(info)
    }

    pub fn start_thread(self, requests: Receiver<Request>) -> Result<SupervisorThread, Error> {
        let sender = self.sender.clone();
        let builder = std::thread::Builder::new().name("tframe-port".into());
        let thread = builder.spawn(move || self.serve_requests(&requests));
        Ok(SupervisorThread(
            sender,
            Some(thread.context("start the port's thread")?),
        ))
    }

    fn serve_requests(mut self, requests: &Receiver<Request>) {
        let (mut last_error, mut is_suspended) = (String::new(), false);
        let (mut check_at, mut has_rule_requests) = (Instant::now() + CHECK_INTERVAL, false);
        loop {
            let timeout = match has_rule_requests {
                true => Duration::ZERO,
                false => check_at.saturating_duration_since(Instant::now()),
            };
            match requests.recv_timeout(timeout) {
                Ok(Request::Rule(flow, queue)) => {
                    if let Some((cache, _)) = &mut self.rules {
                        cache.record_request(get_time(), flow, queue);
                        has_rule_requests = true;
                    }
                    continue;
                }
                Err(RecvTimeoutError::Timeout) if Instant::now() < check_at => {
                    has_rule_requests = self.change_rule();
                    continue;
                }
                Ok(Request::Stop) | Err(RecvTimeoutError::Disconnected) => return,
                Ok(Request::Suspend(_acknowledgment)) => {
                    is_suspended = self.port.is_some();
                    self.withdraw_devices();
                }
                Ok(Request::Reopen) => {
                    is_suspended = false;
                    self.close_port("the driver has reported a reset");
                }
                Err(_) if is_suspended => {}
                Err(_) if self.binding.has_changed() => {
                    self.close_port("the TAP interface was deleted, or has another MTU")
                }
                Err(_) => self.update_port(),
            }
            check_at = Instant::now() + CHECK_INTERVAL;
            if self.port.is_none() {
                match self
                    .binding
                    .attach_tap()
                    .and_then(|tap| self.open_port(tap))
                {
                    Ok(_) => tracing::info!(port = self.port_arguments, "opened the port again"),
                    Err(error) if error.to_string() == last_error => {}
                    Err(error) => {
                        last_error = error.to_string();
                        tracing::error!(
                            port = self.port_arguments,
                            error = last_error,
                            "cannot open the port again"
                        );
                    }
                }
            }
        }
    }

    /// Makes one change of the rules, and returns whether another may be due.
    fn change_rule(&mut self) -> bool {
        let Some((cache, table)) = &mut self.rules else {
            return false;
        };
        match cache.apply_next_change(get_time(), table.as_mut()) {
            Ok(true) => {}
            Ok(false) => {
                std::thread::sleep(RULE_REQUEST_INTERVAL);
                return false;
            }
            Err(error) => {
                tracing::debug!(port = self.port_arguments, %error, "the port takes no further flow rule")
            }
        }
        true
    }

    /// Returns once nothing uses the port, its buffers or its rules.
    fn withdraw_devices(&mut self) {
        self.rules = None;
        self.slots.iter().for_each(|slot| slot.replace_device(None));
        while self
            .port
            .as_ref()
            .is_some_and(|port| Arc::strong_count(port) > 1)
        {
            std::thread::sleep(WITHDRAWAL_POLL_INTERVAL);
        }
    }

    fn close_port(&mut self, cause: &str) {
        if self.port.is_some() {
            tracing::warn!(port = self.port_arguments, cause, "closing the port");
            self.withdraw_devices();
            self.port = None;
        }
    }

    fn update_port(&mut self) {
        let Some(port) = &self.port else { return };
        port.update_statistics();
        // A physical function ignores the all-multicast request of an untrusted virtual one.
        let addresses = self.binding.list_multicast_addresses();
        if addresses != self.multicast_addresses {
            port.set_multicast_addresses(&addresses);
            self.multicast_addresses = addresses;
        }
    }
}
