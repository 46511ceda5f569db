//! Parsing and range checks of the network file.

use std::{fmt::Display, ops::RangeInclusive};

use crate::network::{MAX_HOST_COUNT, MAX_INSIDE_HOSTS};
use crate::{Change, FaultConfig, FirewallConfig, NetworkConfig};

const SECOND_NS: u64 = 1_000_000_000;
const DAY_MS: u64 = 86_400_000;
const LINK_GBPS: RangeInclusive<f64> = 0.001..=1600.0;

/// An unusable network configuration.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The text is not TOML, or has an unknown key or a value of the wrong type.
    #[error("{0}")]
    Syntax(String),
    /// A value is outside its range.
    #[error("{key} is {value}; set it to a value from {min} to {max}")]
    OutOfRange {
        /// The key's path in the file.
        key: String,
        /// The given value.
        value: String,
        /// The smallest allowed value.
        min: String,
        /// The largest allowed value.
        max: String,
    },
    /// A partition rule names no host.
    #[error("{0} selects no host; set `hosts` or `racks`")]
    EmptyPartition(String),
}

fn check_range<T: PartialOrd + Display>(
    key: impl Display,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), ConfigError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(ConfigError::OutOfRange {
        key: key.to_string(),
        value: value.to_string(),
        min: range.start().to_string(),
        max: range.end().to_string(),
    })
}

fn check_indexes(key: impl Display, indexes: &[usize], count: usize) -> Result<(), ConfigError> {
    indexes
        .iter()
        .enumerate()
        .try_for_each(|(position, &index)| {
            check_range(format_args!("{key}[{position}]"), index, 0..=count - 1)
        })
}

/// Checks `section.key` against its range, and names it `prefix` + `key` in the error.
macro_rules! check_keys {
    ($prefix:expr, $section:expr, { $($($key:ident).+ in $range:expr,)* }) => {
        $(if let Some(value) = Option::from($section.$($key).+) {
            check_range(format_args!("{}{}", $prefix, stringify!($($key).+)), value, $range)?;
        })*
    };
}

impl NetworkConfig {
    /// Parses a network file. [`Network::new`](crate::Network::new) checks the values.
    pub fn from_toml(text: &str) -> Result<Self, ConfigError> {
        toml::from_str(text).map_err(|error| {
            // The message quotes the file, which must not reach a terminal as control characters.
            let is_control = |character: char| character.is_control() && character != '\n';
            ConfigError::Syntax(error.to_string().replace(is_control, " "))
        })
    }

    pub(crate) fn validate(&self, host_count: usize) -> Result<(), ConfigError> {
        check_range("the host count", host_count, 1..=MAX_HOST_COUNT)?;
        check_keys!("", self, {
            link_gbps in LINK_GBPS,
            link_delay_ns in 1..=SECOND_NS,
            mtu in 576..=65_535,
            rack_size in host_count.div_ceil(250)..=250,
            spines in 1..=64,
            oversubscription in 0.01..=100.0,
            inside_hosts in 0..=host_count.min(MAX_INSIDE_HOSTS),
            nic.delay_ns in 0..=SECOND_NS,
            nic.interrupt_interval_us in 0..=1_000_000,
            nic.tx_queue_bytes in self.mtu as u64 + 38..=1 << 30,
            nic.rss_queues in 1..=128,
            nic.flow_rule_change_us in 0..=1_000_000,
            switch.delay_ns in 1..=SECOND_NS,
            switch.buffer_bytes in self.mtu as u64 + 38..=1 << 32,
            switch.alpha in 0.001..=1000.0,
            switch.priority_dscp in 1..=63,
            nat.idle_timeout_ms in 1..=DAY_MS,
            load_balancer.idle_timeout_ms in 1..=DAY_MS,
        });
        check_indexes(
            "load_balancer.backends",
            &self.load_balancer.backends,
            host_count,
        )?;
        validate_firewall("firewall.", &self.firewall)?;
        self.validate_faults("faults.", &self.faults, host_count)?;
        for (index, scheduled) in self.changes.iter().enumerate() {
            let prefix = format!("changes[{index}].");
            check_keys!(prefix, scheduled, { at_ms in 0.0..=DAY_MS as f64, });
            self.validate_change(&format!("{prefix}change."), &scheduled.change, host_count)?;
        }
        Ok(())
    }

    pub(crate) fn validate_change(
        &self,
        prefix: &str,
        change: &Change,
        host_count: usize,
    ) -> Result<(), ConfigError> {
        match change {
            Change::Faults(faults) => {
                self.validate_faults(&format!("{prefix}faults."), faults, host_count)
            }
            Change::Firewall(firewall) => {
                validate_firewall(&format!("{prefix}firewall."), firewall)
            }
            Change::Backends(hosts) => {
                check_indexes(format!("{prefix}backends"), hosts, host_count)
            }
            Change::LinkGbps(gbps) => check_range(format!("{prefix}link_gbps"), *gbps, LINK_GBPS),
            Change::RebindNat | Change::FlushFirewall => Ok(()),
        }
    }

    fn validate_faults(
        &self,
        prefix: &str,
        faults: &FaultConfig,
        host_count: usize,
    ) -> Result<(), ConfigError> {
        check_keys!(prefix, faults, {
            loss in 0.0..=1.0,
            downlink_loss in 0.0..=1.0,
            duplication in 0.0..=1.0,
            duplicate_delay_us in 0..=DAY_MS * 1000,
            reordering in 0.0..=1.0,
            reorder_delay_us in 0..=DAY_MS * 1000,
            tagged_delay_us in 0..=DAY_MS * 1000,
            untagged_delay_us in 0..=DAY_MS * 1000,
            corruption in 0.0..=1.0,
            header_corruption in 0.0..=1.0,
            forgery in 0.0..=1.0,
        });
        let rack_count = host_count.div_ceil(self.rack_size);
        for (index, rule) in faults.partitions.iter().enumerate() {
            let key = format!("{prefix}partitions[{index}]");
            if rule.hosts.is_empty() && rule.racks.is_empty() {
                return Err(ConfigError::EmptyPartition(key));
            }
            check_indexes(format_args!("{key}.hosts"), &rule.hosts, host_count)?;
            check_indexes(format_args!("{key}.racks"), &rule.racks, rack_count)?;
            check_indexes(format_args!("{key}.peers"), &rule.peers, host_count)?;
        }
        for (index, link) in faults.spine_links.iter().enumerate() {
            check_keys!(format_args!("{prefix}spine_links[{index}]."), link, {
                rack in 0..=rack_count - 1,
                spine in 0..=self.spines - 1,
                loss in 0.0..=1.0,
                gbps in LINK_GBPS,
            });
        }
        Ok(())
    }
}

fn validate_firewall(prefix: &str, firewall: &FirewallConfig) -> Result<(), ConfigError> {
    check_keys!(prefix, firewall, {
        max_entries in 1..=1 << 24,
        max_syns_per_second in 1..=10_000_000,
        idle_timeout_ms in 1..=DAY_MS,
        in_order_queue_segments in 0..=65_536,
        path_mtu in 100..=65_535,
        normalizer.mss_clamp in 48..=u16::MAX,
        normalizer.rewrite_window in 1..=u16::MAX,
        normalizer.resegment_bytes in 1..=u16::MAX,
    });
    Ok(())
}
