//! What opening a port requires of the host and the process.

use std::collections::HashSet;
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};

use rustix::process::{Resource, getrlimit};
use rustix::thread::{CapabilitySet, capabilities};
use tframe_io::Error;

/// Buffers and rings at the largest MTU.
const LOCKED_BYTES_PER_ENGINE: u64 = 64 << 20;

/// Returns the directory that the device has in sysfs if it is a PCI device.
pub fn get_device_directory(port_arguments: &str) -> PathBuf {
    Path::new("/sys/bus/pci/devices").join(port_arguments.split(',').next().unwrap_or_default())
}

/// Refuses a PCI device that would carry nothing, or take the host's traffic.
pub fn check_device(port_arguments: &str, engine_count: usize) -> Result<(), Error> {
    let name = port_arguments.split(',').next().unwrap_or_default();
    let can_lock = capabilities(None)
        .is_ok_and(|sets| sets.effective.contains(CapabilitySet::IPC_LOCK))
        || getrlimit(Resource::Memlock)
            .current
            .is_none_or(|limit| limit >= LOCKED_BYTES_PER_ENGINE * engine_count as u64);
    let directory = get_device_directory(port_arguments);
    match find_obstacle(
        &directory,
        can_lock,
        tframe_io::exception::has_global_address,
    ) {
        Some(obstacle) => Err(Error::InvalidParameter(format!(
            "dpdk.port = {name:?} {obstacle}"
        ))),
        None => Ok(()),
    }
}

fn find_obstacle(
    directory: &Path,
    can_lock: bool,
    has_address: impl Fn(&str) -> bool,
) -> Option<String> {
    // DPDK ignores VFIO's refusal to map memory.
    if !can_lock
        && directory
            .join("driver")
            .read_link()
            .is_ok_and(|driver| driver.ends_with("vfio-pci"))
    {
        return Some(
            "uses VFIO, which locks memory; grant CAP_IPC_LOCK, or run `ulimit -l unlimited`"
                .into(),
        );
    }
    // A bifurcated driver, such as mlx5, takes the traffic to its kernel interface's hardware address.
    let interfaces = directory.join("net");
    let name = list_entries(&interfaces).find(|name| {
        has_address(name)
            || list_entries(&interfaces.join(name)).any(|entry| entry.starts_with("upper_"))
    })?;
    Some(format!(
        "is {name:?}, which carries the host's traffic; give a virtual function or another port"
    ))
}

fn list_entries(directory: &Path) -> impl Iterator<Item = String> + use<> {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().into_string().ok())
}

/// Keeps child processes from inheriting the descriptors that DPDK opens during `open`.
pub fn open_without_inheritance<T>(open: impl FnOnce() -> T) -> T {
    let list_descriptors = || -> HashSet<RawFd> {
        list_entries(Path::new("/proc/self/fd"))
            .filter_map(|name| name.parse().ok())
            // SAFETY: The call has no effect, and fails for a closed descriptor.
            .filter(|&descriptor| unsafe { libc::fcntl(descriptor, libc::F_GETFD) } == 0)
            .collect()
    };
    let inheritable = list_descriptors();
    let result = open();
    for &descriptor in list_descriptors().difference(&inheritable) {
        // SAFETY: The call changes only a flag, and fails for a closed descriptor.
        unsafe { libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC) };
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn port_without_locked_memory_or_with_the_hosts_traffic_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let get_obstacle = |can_lock, has_address| {
            find_obstacle(path, can_lock, |_| has_address).unwrap_or_default()
        };
        std::fs::create_dir_all(path.join("net/eth0")).unwrap();
        assert_eq!(get_obstacle(false, false), "");
        assert!(get_obstacle(true, true).contains("eth0"));
        std::os::unix::fs::symlink("../drivers/vfio-pci", path.join("driver")).unwrap();
        assert_eq!(get_obstacle(true, false), "");
        assert!(get_obstacle(false, false).contains("CAP_IPC_LOCK"));
        std::fs::write(path.join("net/eth0/upper_bond0"), "").unwrap();
        assert!(get_obstacle(true, false).contains("eth0"));
    }
}
