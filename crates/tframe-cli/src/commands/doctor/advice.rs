//! Which device a host should use, and the commands that set it up.

use std::net::IpAddr;

use tframe_io::Interface;

use super::quote_word;

/// Below this rate, the packet device fills the link with a few cores.
const FAST_LINK_BITS_PER_SECOND: u64 = 10_000_000_000;
/// Drivers of physical NICs that have zero-copy `AF_XDP`.
const ZERO_COPY_DRIVERS: [&str; 4] = ["i40e", "ice", "ixgbe", "mlx5_core"];
/// Each has an engine.
const MAX_DEDICATED_QUEUES: usize = 4;

/// What the choice depends on.
#[derive(Default)]
pub struct NicFacts {
    name: String,
    driver: String,
    bits_per_second: u64,
    virtual_function_count: u32,
    queue_count: usize,
    xdp_obstacle: Option<String>,
}

impl NicFacts {
    pub fn read(interface: &Interface) -> Self {
        let count_text = std::fs::read_to_string(format!(
            "/sys/class/net/{}/device/sriov_totalvfs",
            interface.name
        ));
        Self {
            name: quote_word(&interface.name),
            driver: interface.get_driver_name().unwrap_or_default(),
            bits_per_second: interface.link_bits_per_second.unwrap_or(0),
            virtual_function_count: count_text
                .ok()
                .and_then(|text| text.trim().parse().ok())
                .unwrap_or(0),
            queue_count: interface.receive_queue_count,
            xdp_obstacle: interface.find_xdp_obstacle(),
        }
    }

    /// Returns the device with the reason for it, and the set-up commands if it needs any.
    pub fn recommend_device(&self, ip: IpAddr) -> (String, Option<String>) {
        let Self { name, driver, .. } = self;
        if self.bits_per_second < FAST_LINK_BITS_PER_SECOND {
            return (
                format!(
                    "packet, because {name} is virtual or slower than 10 Gb/s; it needs no set-up"
                ),
                None,
            );
        }
        if self.virtual_function_count > 0 {
            let device = format!("/sys/class/net/{name}/device");
            let commands = format!(
                "echo 1 >{device}/sriov_numvfs; port=$(basename $(readlink {device}/virtfn0)); sysctl vm.nr_hugepages=512; \
                 {}ip tuntap add tframe0 mode tap; ip address add NEW_ADDRESS/PREFIX dev tframe0 noprefixroute; ip link set tframe0 up; \
                 ip rule add from NEW_ADDRESS table 100; ip route add SUBNET/PREFIX dev tframe0 table 100; \
                 ip route add default via GATEWAY dev tframe0 table 100; sysctl net.ipv4.conf.all.arp_ignore=1; \
                 printf 'device = \"dpdk\"\\n[dpdk]\\nport = \"%s\"\\n' $port >tframe.toml",
                // This driver shares its functions with the kernel.
                if driver == "mlx5_core" {
                    ""
                } else {
                    "modprobe vfio-pci; dpdk-devbind.py --bind vfio-pci $port; "
                }
            );
            return (
                format!("dpdk on a virtual function of {name}, in a build with `--features dpdk`"),
                Some(commands),
            );
        }
        let has_zero_copy = ZERO_COPY_DRIVERS.contains(&driver.as_str()) && self.queue_count > 1;
        if let Some(obstacle) = self
            .xdp_obstacle
            .as_deref()
            .or((!has_zero_copy).then_some("it has no spare zero-copy queue"))
        {
            return (
                format!(
                    "packet, because {name} has no virtual function and {obstacle}; a second port could use dpdk"
                ),
                None,
            );
        }
        self.recommend_xdp(ip)
    }

    /// The rule takes all TCP to an address, so the endpoint gets an address of its own.
    fn recommend_xdp(&self, ip: IpAddr) -> (String, Option<String>) {
        let name = &self.name;
        // One rule reaches several queues only through an RSS context, which Intel's drivers lack.
        let engine_count = match self.driver.as_str() {
            "mlx5_core" => MAX_DEDICATED_QUEUES.min(self.queue_count / 2),
            _ => 1,
        };
        let shared_count = self.queue_count - engine_count;
        let (set_up, target, limit) = match engine_count {
            1 => (
                String::new(),
                format!("action {shared_count}"),
                "; it can dedicate one queue, and so one engine",
            ),
            _ => (
                format!(
                    "context=$(ethtool -X {name} context new start {shared_count} equal {engine_count} | tr -dc 0-9); "
                ),
                "context $context".into(),
                "",
            ),
        };
        let version = if ip.is_ipv4() { 4 } else { 6 };
        let commands = format!(
            "ip address add NEW_ADDRESS/PREFIX dev {name}; ethtool -X {name} equal {shared_count}; {set_up}\
             ethtool -K {name} ntuple on; ethtool -N {name} flow-type tcp{version} dst-ip NEW_ADDRESS {target}; \
             printf 'device = \"xdp\"\\nengines = {engine_count}\\n' >tframe.toml"
        );
        (
            format!(
                "xdp on an address of its own, because {name} has zero-copy queues and no virtual function{limit}"
            ),
            Some(commands),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_device_follows_the_rate_the_virtual_functions_and_the_driver() {
        for (gbps, virtual_function_count, driver, expected, command) in [
            (1, 8, "igb", "packet", ""),
            (25, 8, "ice", "dpdk", "vfio-pci"),
            (25, 0, "ice", "xdp", "action 7"),
            (25, 0, "ice", "xdp", "dst-ip NEW_ADDRESS"),
            (25, 0, "mlx5_core", "xdp", "context new start 4 equal 4"),
            (25, 0, "bnxt_en", "packet", ""),
        ] {
            let facts = NicFacts {
                driver: driver.into(),
                bits_per_second: gbps * 1_000_000_000,
                virtual_function_count,
                queue_count: 8,
                ..NicFacts::default()
            };
            let (detail, commands) = facts.recommend_device([192, 0, 2, 7].into());
            assert!(
                detail.starts_with(expected) && commands.unwrap_or_default().contains(command),
                "{detail}"
            );
        }
    }
}
