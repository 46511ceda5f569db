//! Errors that name their cause and their fix.

use std::io;
use std::net::{IpAddr, SocketAddr};

/// Why a socket or device could not be set up.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The process may not open packet sockets or filter TCP sockets, so only kernel TCP is possible.
    #[error(
        "TCP framing needs the CAP_NET_RAW and CAP_NET_ADMIN capabilities; grant them with \
         `sudo setcap cap_net_raw,cap_net_admin+ep PROGRAM`, run as root, or use TCP-only mode"
    )]
    MissingCapability,
    /// Another socket listens on the address.
    #[error(
        "{0} is already in use; choose another port, or stop the process that \
         `ss -tlnp sport = :{port}` lists", port = .0.port()
    )]
    PortInUse(SocketAddr),
    /// The port is below `net.ipv4.ip_unprivileged_port_start`.
    #[error("binding {0} needs the CAP_NET_BIND_SERVICE capability; choose a port above 1023")]
    PrivilegedPort(SocketAddr),
    /// No interface has the address.
    #[error("{0} is not an address of this machine; bind one that `ip address` lists")]
    AddressNotLocal(IpAddr),
    /// The address is a wildcard or multicast address.
    #[error(
        "cannot bind {0}: an endpoint needs one unicast address; bind one that `ip address` lists"
    )]
    AddressNotUnicast(IpAddr),
    /// No interface has the name.
    #[error("there is no interface named {0:?}; use one that `ip link` lists")]
    InterfaceNotFound(String),
    /// The interface has a link layer other than Ethernet, loopback or plain IP.
    #[error(
        "interface {0:?} is neither an Ethernet nor a layer-3 interface; bind an address on \
         another interface, or use TCP-only mode"
    )]
    UnsupportedInterface(String),
    /// The XDP device was requested and cannot be used.
    #[error(
        "cannot use AF_XDP on {interface} ({cause}); it needs CAP_BPF, about 10 MiB of locked memory per \
         queue, and an Ethernet interface without another XDP user; mlx5 also needs LRO and rx-gro-hw off, \
         and ena at most half of its channels; or choose the packet device"
    )]
    XdpUnavailable {
        /// Name of the interface.
        interface: String,
        /// The kernel's answer.
        cause: io::Error,
    },
    /// The DPDK device was requested, and the address is not on a TAP interface that is free.
    #[error(
        "cannot attach to {interface} ({cause}); the dpdk device needs its address on a TAP \
         interface that no other process uses; create one with `ip tuntap add NAME mode tap`"
    )]
    TapUnavailable {
        /// Name of the interface that has the address.
        interface: String,
        /// The kernel's answer.
        cause: io::Error,
    },
    /// A parameter is outside its range.
    #[error("{0}")]
    InvalidParameter(String),
    /// A system call failed.
    #[error("cannot {operation}: {cause}")]
    System {
        /// What was attempted.
        operation: String,
        /// The kernel's answer.
        cause: io::Error,
    },
}

/// Converts the failure of a system call to [`Error::System`].
pub trait Context<T> {
    /// `operation` completes the phrase "cannot".
    fn context(self, operation: impl Into<String>) -> Result<T, Error>;
}

impl<T, E: Into<io::Error>> Context<T> for Result<T, E> {
    fn context(self, operation: impl Into<String>) -> Result<T, Error> {
        self.map_err(|cause| Error::System {
            operation: operation.into(),
            cause: cause.into(),
        })
    }
}

/// Returns an error unless `value` is between 1 and `maximum`.
pub(crate) fn check_count(parameter: &str, value: usize, maximum: usize) -> Result<(), Error> {
    if (1..=maximum).contains(&value) {
        return Ok(());
    }
    Err(Error::InvalidParameter(format!(
        "{parameter} is {value}; use 1 to {maximum}"
    )))
}
