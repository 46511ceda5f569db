//! The control channel for the flow rules of host 0's NIC, which DPDK's virtio driver lacks.

use std::io;
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::time::Duration;

use tframe_fabric::NicConfig;
use tframe_io::{RuleKey, RuleTable};

use crate::nic_rules::NicRules;

/// A flow and its queue, or `None` for its hash. A datagram has one, in JSON.
pub(super) type RuleChange = (RuleKey, Option<usize>);

/// The NIC's table as the host process sees it, with its limit and its delay.
struct RemoteRules {
    rules: NicRules,
    socket: UnixDatagram,
}

impl RemoteRules {
    fn send_change(&self, change: RuleChange) -> io::Result<()> {
        self.socket.send(&serde_json::to_vec(&change)?).map(drop)
    }

    fn wait_for_nic(&self) {
        std::thread::sleep(Duration::from_nanos(self.rules.change_ns));
    }
}

impl RuleTable for RemoteRules {
    fn insert_rule(&mut self, flow: RuleKey, queue: usize) -> io::Result<()> {
        self.wait_for_nic();
        self.rules.insert_rule(flow, queue)?;
        self.send_change((flow, Some(queue)))
    }

    fn remove_rule(&mut self, flow: RuleKey) {
        self.wait_for_nic();
        self.rules.remove_rule(flow);
        // This fails only after the end of the run.
        _ = self.send_change((flow, None));
    }
}

/// Gives the host's DPDK port the rules of the NIC whose socket is at `path`.
pub(in crate::bench) fn connect_rule_table(
    port: &str,
    nic: &NicConfig,
    path: &Path,
) -> io::Result<()> {
    let Some(rules) = NicRules::new(nic) else {
        return Ok(());
    };
    let socket = UnixDatagram::unbound()?;
    socket.connect(path)?;
    let table = Box::new(RemoteRules { rules, socket });
    #[cfg(feature = "dpdk")]
    tframe_dpdk::register_rule_table(port, table);
    #[cfg(not(feature = "dpdk"))]
    drop((port, table));
    Ok(())
}

/// Returns the next change from a socket that does not block.
pub(super) fn receive_change(socket: &UnixDatagram) -> io::Result<Option<RuleChange>> {
    let mut buffer = [0; 128];
    match socket.recv(&mut buffer) {
        Ok(length) => Ok(Some(serde_json::from_slice(&buffer[..length])?)),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
        Err(error) => Err(error),
    }
}
