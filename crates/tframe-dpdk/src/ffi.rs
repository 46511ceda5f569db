//! Declarations of DPDK and of `shim.c`, which checks the layouts and constants at compile time.

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::io;
use std::ptr::NonNull;

pub const HEADROOM_BYTES: usize = 128;

/// Set both for a verified checksum and for intact data whose checksum a hypervisor left out.
pub const RX_L4_CHECKSUM_GOOD: u64 = 1 << 8;
pub const TX_TCP_SEGMENTATION: u64 = 1 << 50;
pub const TX_TCP_CHECKSUM: u64 = 1 << 52;
pub const TX_IP_CHECKSUM: u64 = 1 << 54;
pub const TX_IPV4: u64 = 1 << 55;
pub const TX_IPV6: u64 = 1 << 56;

pub const OFFLOAD_IPV4_CHECKSUM: u64 = 1 << 1;
pub const OFFLOAD_TCP_CHECKSUM: u64 = 1 << 3;
pub const OFFLOAD_TSO: u64 = 1 << 5;
pub const RSS_TCP: u64 = 0x410;

#[repr(C, align(64))]
pub struct Mbuf {
    pub buffer: *mut u8,
    _iova: u64,
    pub data_offset: u16,
    _reference_count: u16,
    pub segment_count: u16,
    _port: u16,
    pub offload_flags: u64,
    _packet_type: u32,
    pub packet_length: u32,
    pub data_length: u16,
    _receive_fields: [u8; 30],
    pub transmit_offload: u64,
}

/// The start of `rte_mempool`.
#[repr(C)]
pub struct Mempool {
    _name_and_data: [u8; 40],
    pub pool_config: *mut c_void,
}

#[repr(C)]
#[derive(Default)]
pub struct ObjectSize {
    element: u32,
    pub header: u32,
    trailer: u32,
    pub total: u32,
}

/// `rte_pktmbuf_pool_private`.
#[repr(C)]
pub struct BufferLayout {
    pub buffer_bytes: u16,
    pub private_bytes: u16,
    pub flags: u32,
}

pub type AddObject = unsafe extern "C" fn(*mut Mempool, *mut c_void, *mut Mbuf, u64);
type VisitObject = unsafe extern "C" fn(*mut Mempool, *mut c_void, *mut c_void, c_uint);

#[repr(C, align(128))]
pub struct MempoolOperations {
    pub name: [u8; 32],
    pub allocate: extern "C" fn(*mut Mempool) -> c_int,
    pub free: usize,
    pub enqueue: unsafe extern "C" fn(*mut Mempool, *const *mut Mbuf, c_uint) -> c_int,
    pub dequeue: unsafe extern "C" fn(*mut Mempool, *mut *mut Mbuf, c_uint) -> c_int,
    pub get_count: unsafe extern "C" fn(*mut Mempool) -> c_uint,
    pub calculate_memory_size: usize,
    pub populate: unsafe extern "C" fn(
        *mut Mempool,
        c_uint,
        *mut u8,
        u64,
        usize,
        AddObject,
        *mut c_void,
    ) -> c_int,
    pub optional: [usize; 5],
}

/// What a port offers, or what is requested of it.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Features {
    pub receive_offloads: u64,
    pub transmit_offloads: u64,
    pub rss_types: u64,
    pub queue_count: u16,
}

#[repr(C)]
#[derive(Default)]
pub struct PortInfo {
    pub features: Features,
    pub driver_name: *const c_char,
    pub device: *mut c_void,
}

/// `tframe_flow_match`.
#[repr(C)]
pub struct FlowMatch {
    pub source: [u8; 16],
    pub destination: [u8; 16],
    pub source_port: u16,
    pub destination_port: u16,
    pub is_ipv6: bool,
}

unsafe extern "C" {
    safe fn tframe_get_errno() -> c_int;
    pub fn tframe_log_to_stderr();
    pub fn tframe_get_port_info(port: u16, info: &mut PortInfo) -> c_int;
    pub fn tframe_configure_port(
        port: u16,
        features: &Features,
        mtu: u32,
        has_interrupts: bool,
    ) -> c_int;
    pub fn tframe_watch_resets(port: u16, handler: extern "C" fn(u16, bool));
    pub fn tframe_get_link_mbps(port: u16) -> u32;
    pub fn tframe_receive_burst(port: u16, queue: u16, mbufs: *mut *mut Mbuf, count: u16) -> u16;
    pub fn tframe_prepare_burst(port: u16, queue: u16, mbufs: *mut *mut Mbuf, count: u16) -> u16;
    pub fn tframe_transmit_burst(port: u16, queue: u16, mbufs: *mut *mut Mbuf, count: u16) -> u16;
    pub fn tframe_free_mbuf(mbuf: *mut Mbuf);
    pub fn tframe_validate_rule(port: u16, pattern: &FlowMatch, queue: u16) -> c_int;
    pub fn tframe_create_rule(
        port: u16,
        pattern: &FlowMatch,
        queue: u16,
    ) -> Option<NonNull<c_void>>;
    pub fn tframe_destroy_rule(port: u16, rule: NonNull<c_void>);

    pub fn rte_eal_init(argument_count: c_int, arguments: *mut *mut c_char) -> c_int;
    pub safe fn rte_version_year() -> c_uint;
    pub fn rte_eal_has_hugepages() -> c_int;
    pub fn rte_dev_probe(arguments: *const c_char) -> c_int;
    pub fn rte_dev_remove(device: *mut c_void) -> c_int;

    pub fn rte_eth_dev_get_port_by_name(name: *const c_char, port: &mut u16) -> c_int;
    pub fn rte_eth_dev_socket_id(port: u16) -> c_int;
    pub fn rte_eth_macaddr_get(port: u16, address: &mut [u16; 3]) -> c_int;
    pub fn rte_eth_dev_adjust_nb_rx_tx_desc(
        port: u16,
        receive: &mut u16,
        transmit: &mut u16,
    ) -> c_int;
    pub fn rte_eth_rx_queue_setup(
        port: u16,
        queue: u16,
        descriptor_count: u16,
        socket: c_int,
        config: *const c_void,
        pool: *mut Mempool,
    ) -> c_int;
    pub fn rte_eth_tx_queue_setup(
        port: u16,
        queue: u16,
        descriptor_count: u16,
        socket: c_int,
        config: *const c_void,
    ) -> c_int;
    pub fn rte_eth_allmulticast_enable(port: u16) -> c_int;
    pub fn rte_eth_dev_set_mc_addr_list(port: u16, addresses: *mut [u16; 3], count: u32) -> c_int;
    pub fn rte_eth_dev_start(port: u16) -> c_int;
    pub fn rte_eth_dev_stop(port: u16) -> c_int;
    pub fn rte_eth_dev_close(port: u16) -> c_int;
    pub fn rte_eth_dev_rx_intr_enable(port: u16, queue: u16) -> c_int;
    pub fn rte_eth_dev_rx_intr_disable(port: u16, queue: u16) -> c_int;
    pub fn rte_eth_dev_rx_intr_ctl_q_get_fd(port: u16, queue: u16) -> c_int;
    pub fn tframe_count_missed_packets(port: u16) -> u64;

    pub fn rte_mempool_register_ops(operations: &MempoolOperations) -> c_int;
    pub fn rte_mempool_calc_obj_size(element_bytes: u32, flags: u32, size: &mut ObjectSize) -> u32;
    pub fn rte_mempool_create_empty(
        name: *const c_char,
        count: c_uint,
        element_bytes: c_uint,
        cache_size: c_uint,
        private_bytes: c_uint,
        socket: c_int,
        flags: c_uint,
    ) -> *mut Mempool;
    pub fn rte_mempool_set_ops_byname(
        pool: *mut Mempool,
        name: *const c_char,
        config: *mut c_void,
    ) -> c_int;
    pub fn rte_mempool_populate_default(pool: *mut Mempool) -> c_int;
    pub fn rte_mempool_obj_iter(
        pool: *mut Mempool,
        visit: VisitObject,
        argument: *mut c_void,
    ) -> u32;
    pub fn rte_mempool_free(pool: *mut Mempool);
    pub fn rte_pktmbuf_pool_init(pool: *mut Mempool, layout: &BufferLayout);
    pub fn rte_pktmbuf_init(
        pool: *mut Mempool,
        argument: *mut c_void,
        mbuf: *mut c_void,
        index: c_uint,
    );
}

/// Converts DPDK's convention of a negative error number.
pub fn check_status(status: c_int) -> io::Result<()> {
    match status {
        0.. => Ok(()),
        -1 => Err(io::Error::other("see DPDK's message on standard error")),
        _ => Err(io::Error::from_raw_os_error(-status)),
    }
}

/// Returns the calling thread's `rte_errno`.
pub fn get_last_error() -> io::Error {
    io::Error::from_raw_os_error(tframe_get_errno())
}
