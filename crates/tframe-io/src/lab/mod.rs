//! Namespaces and virtual interfaces for tests and benchmarks, without external programs.
//!
//! Functions that take an interface name act on the calling thread's network namespace.

mod link;
mod namespace;
mod tcp;
mod tun;

pub use crate::device::open_subnet_devices;
pub use link::{
    add_address, add_route, create_veth, disable_arp, set_hardware_address, set_link_up,
    set_offloads, set_queue_length, set_rate_limit,
};
pub use namespace::{
    Namespace, acquire_privileges, isolate_command, isolate_test, kill_with_parent,
};
pub use tcp::{defer_port_selection, get_tcp_byte_counts};
pub use tun::{TunLayer, TunPacket, TunQueue};
