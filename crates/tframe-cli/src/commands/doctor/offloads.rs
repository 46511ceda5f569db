//! The offloads of the checked interface.

use std::net::IpAddr;

use tframe_io::{Interface, Offloads};

use super::{Diagnosis, quote_word};

/// Returns the interface of `ip` and its offloads. `check_interface` reports a failure.
pub(super) fn read_offloads(ip: IpAddr) -> Option<(Interface, Offloads)> {
    let interface = Interface::find_by_address(ip).ok()?;
    let offloads = interface.get_offloads().ok()?;
    Some((interface, offloads))
}

impl Diagnosis {
    /// Attaching an XDP program can turn LRO off, and detaching it does not turn LRO on.
    pub(super) fn restore_offloads(&mut self, interface: &Interface, offloads: Offloads) {
        if let Err(error) = tframe_io::set_offloads(&interface.name, offloads) {
            self.warn(
                "offloads",
                format!("cannot restore {offloads:?} after the XDP check: {error}"),
                format!("ethtool -k {}", quote_word(&interface.name)),
            );
        }
    }

    pub(super) fn check_offloads(&mut self, interface: &Interface) -> Result<(), tframe_io::Error> {
        let offloads = interface.get_offloads()?;
        // Only a NIC merges segments, whatever the flag of the bond, bridge or VLAN above it says.
        let lro_nic = (interface.list_lowest_interfaces()?.into_iter())
            .find(|nic| nic.get_offloads().is_ok_and(|offloads| offloads.lro));
        for (check, is_on, expected, feature, consequence) in [
            (
                "checksum offload",
                offloads.transmit_checksum,
                true,
                "tx",
                "the kernel computes checksums",
            ),
            (
                "tso",
                offloads.tso,
                true,
                "tso",
                "the kernel segments long messages",
            ),
            (
                "gro",
                offloads.gro,
                true,
                "gro",
                "each segment of a long message is handled separately",
            ),
            (
                "lro",
                lro_nic.is_some(),
                false,
                "lro",
                "it merges segments of different messages, so long messages use chunk frames",
            ),
        ] {
            let [state, expected_state] = [is_on, expected].map(|on| if on { "on" } else { "off" });
            if is_on == expected {
                self.pass(check, state);
            } else {
                let owner = lro_nic.as_ref().filter(|_| feature == "lro");
                let name = quote_word(&owner.unwrap_or(interface).name);
                let fix = format!("sudo ethtool -K {name} {feature} {expected_state}");
                self.warn(check, format!("{state}: {consequence}"), fix);
            }
        }
        Ok(())
    }
}
