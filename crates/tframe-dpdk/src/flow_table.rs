//! A port's steering rules, through `rte_flow`.

use std::collections::{BTreeMap, HashMap};
use std::ffi::c_void;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ptr::NonNull;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tframe_io::{RuleKey, RuleTable};

use crate::eal::lock_control;
use crate::ffi::{self, FlowMatch};
use crate::port::Port;

/// By port arguments.
fn lock_registered_tables() -> MutexGuard<'static, BTreeMap<String, Box<dyn RuleTable>>> {
    static TABLES: Mutex<BTreeMap<String, Box<dyn RuleTable>>> = Mutex::new(BTreeMap::new());
    TABLES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Makes the next port that is opened with `port_arguments` use `table` instead of `rte_flow`. This is
/// for a device whose rules its driver cannot reach, such as the back end of a virtio port.
pub fn register_rule_table(port_arguments: &str, table: Box<dyn RuleTable>) {
    lock_registered_tables().insert(port_arguments.into(), table);
}

/// Returns the rules of a started port, if it can steer the flows to `address`.
pub fn open_rule_table(
    port_arguments: &str,
    port: &Arc<Port>,
    address: SocketAddr,
) -> Option<Box<dyn RuleTable>> {
    if let Some(table) = lock_registered_tables().remove(port_arguments) {
        return Some(table);
    }
    let example = build_match(address.ip(), (address, address.port()));
    let guard = lock_control();
    // SAFETY: The port is open, and the lock is held.
    ffi::check_status(unsafe { ffi::tframe_validate_rule(port.id, &example, 0) }).ok()?;
    drop(guard);
    Some(Box::new(FlowTable {
        port: port.clone(),
        local_ip: address.ip(),
        rules: HashMap::new(),
    }))
}

fn build_match(local_ip: IpAddr, (remote, local_port): RuleKey) -> FlowMatch {
    let get_octets = |ip| match ip {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    FlowMatch {
        source: get_octets(remote.ip()),
        destination: get_octets(local_ip),
        source_port: remote.port(),
        destination_port: local_port,
        is_ipv6: local_ip.is_ipv6(),
    }
}

struct FlowTable {
    port: Arc<Port>,
    local_ip: IpAddr,
    /// The `rte_flow` of each rule.
    rules: HashMap<RuleKey, NonNull<c_void>>,
}

// SAFETY: The handles are valid on any thread, and are used under the control lock.
unsafe impl Send for FlowTable {}

impl RuleTable for FlowTable {
    fn insert_rule(&mut self, flow: RuleKey, queue: usize) -> io::Result<()> {
        let pattern = build_match(self.local_ip, flow);
        let _guard = lock_control();
        // SAFETY: The port is open, and the lock is held.
        let rule = unsafe { ffi::tframe_create_rule(self.port.id, &pattern, queue as u16) };
        self.rules
            .insert(flow, rule.ok_or_else(ffi::get_last_error)?);
        Ok(())
    }

    fn remove_rule(&mut self, flow: RuleKey) {
        if let Some(rule) = self.rules.remove(&flow) {
            let _guard = lock_control();
            // SAFETY: The rule is the port's. If it stays, closing the port removes it.
            unsafe { ffi::tframe_destroy_rule(self.port.id, rule) };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ffi::c_int;

    use super::*;

    /// `rte_flow_item`.
    #[repr(C)]
    struct Item {
        kind: c_int,
        value: *const u8,
        last: *const u8,
        mask: *const u8,
    }

    /// `rte_flow_action`.
    #[repr(C)]
    struct Action {
        kind: c_int,
        queue: *const u16,
    }

    /// The masked bytes of the IP and the TCP header of each created rule, and its queue.
    static RULES: Mutex<Vec<(Vec<u8>, u16)>> = Mutex::new(Vec::new());

    /// Replaces DPDK's function in this executable, because no virtual device has flow rules. A
    /// queue's number also gives the length of the IP header.
    #[unsafe(no_mangle)]
    unsafe extern "C" fn rte_flow_create(
        _port: u16,
        _attributes: *const c_void,
        pattern: &[Item; 4],
        actions: &[Action; 2],
        _error: *mut c_void,
    ) -> *const c_void {
        assert!(pattern[0].value.is_null() && pattern[3].kind == 0 && actions[1].kind == 0);
        // SAFETY: The items of IP and TCP start with those headers.
        unsafe {
            let queue = *actions[0].queue;
            let mut bytes = Vec::new();
            for (item, length) in [(&pattern[1], queue.into()), (&pattern[2], 20)] {
                assert!(item.last.is_null());
                let indexes = (0..length).filter(|&index| *item.mask.add(index) != 0);
                bytes.extend(indexes.map(|index| *item.value.add(index) & *item.mask.add(index)));
            }
            RULES.lock().unwrap().push((bytes, queue));
        }
        std::ptr::dangling()
    }

    #[test]
    fn rule_matches_both_addresses_and_ports_exactly() {
        crate::eal::initialize_eal(&["--no-pci", "--no-huge", "-m", "64"].map(String::from))
            .unwrap();
        let port = Arc::new(Port::probe("net_null1").unwrap());
        let address = "192.0.2.7:7000".parse().unwrap();
        assert!(open_rule_table("net_null1", &port, address).is_none());
        for (local_ip, remote, queue) in [
            ("192.0.2.7", "192.0.2.9:258", 20),
            ("7::8", "[9::a]:258", 40),
        ] {
            let mut table = FlowTable {
                port: port.clone(),
                local_ip: local_ip.parse().unwrap(),
                rules: HashMap::new(),
            };
            table
                .insert_rule((remote.parse().unwrap(), 772), queue)
                .unwrap();
        }
        let get_octets = |ip: &str| ip.parse::<std::net::Ipv6Addr>().unwrap().octets();
        let expected = [
            (vec![192, 0, 2, 9, 192, 0, 2, 7, 1, 2, 3, 4], 20),
            (
                [&get_octets("9::a")[..], &get_octets("7::8"), &[1, 2, 3, 4]].concat(),
                40,
            ),
        ];
        assert_eq!(*RULES.lock().unwrap(), expected);
    }
}
