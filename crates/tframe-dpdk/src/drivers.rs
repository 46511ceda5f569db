//! What ethdev's capabilities do not say about particular drivers. Each rule is from the driver's source.

use std::path::Path;

/// The PCI device identifiers of the virtual functions of Intel's X710, XL710 and XXV710.
const SERIES_700_VIRTUAL_FUNCTIONS: [&str; 2] = ["0x154c", "0x1571"];

/// Returns whether an engine may rely on the receive interrupts of the device with this sysfs directory.
pub fn has_usable_interrupts(driver: &str, directory: &Path) -> bool {
    match driver {
        // With their interrupt disabled, these report received packets only four at a time.
        "net_i40e" => false,
        "net_iavf" => !std::fs::read_to_string(directory.join("device"))
            .is_ok_and(|id| SERIES_700_VIRTUAL_FUNCTIONS.contains(&id.trim())),
        // All queues of its newer chips share one notification queue, so a queue's own descriptor stays silent.
        "net_bnxt" => false,
        _ => true,
    }
}

/// Returns whether the TSO that `driver` offers covers this IP version.
pub fn can_segment(driver: &str, is_ipv6: bool) -> bool {
    !(is_ipv6 && driver == "net_ena")
}

/// Returns how far into a cache line a frame should start.
pub fn get_line_offset(driver: &str) -> u16 {
    // Virtio has a header before each frame, which would otherwise take another cache line.
    if driver.starts_with("net_virtio") {
        16
    } else {
        0
    }
}

/// Returns `arguments` with a setting that `driver` needs and that they leave open, if there is one.
pub fn extend_arguments(driver: &str, release_year: u32, arguments: &str) -> Option<String> {
    let (key, value) = match driver {
        // By default this driver now rebuilds its rings on another thread, without an event.
        "net_iavf" if release_year >= 26 => ("auto_reset", 0),
        // A received packet is reported after 2 µs instead of 4.
        "net_ice" => ("rx_low_latency", 1),
        _ => return None,
    };
    (!arguments.contains(key)).then(|| format!("{arguments},{key}={value}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn virtual_function_polls_only_in_the_700_series() {
        let directory = tempfile::tempdir().unwrap();
        for (id, expected) in [("0x154c\n", false), ("0x1889\n", true), ("0x37cd\n", true)] {
            std::fs::write(directory.path().join("device"), id).unwrap();
            assert_eq!(
                has_usable_interrupts("net_iavf", directory.path()),
                expected
            );
        }
    }

    #[test]
    fn default_argument_yields_to_the_users_and_to_an_older_release() {
        let extended = extend_arguments("net_ice", 22, "0000:3b:00.0").unwrap();
        assert_eq!(extended, "0000:3b:00.0,rx_low_latency=1");
        assert_eq!(
            extend_arguments("net_ice", 22, "0000:3b:00.0,rx_low_latency=0"),
            None
        );
        assert_eq!(extend_arguments("net_iavf", 25, "0000:3b:02.0"), None);
    }
}
