//! An Ethernet port: probing, the choice of offloads, and the set-up of its queues.

use std::ffi::{CStr, CString};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};
use std::{io, ptr};

use tframe_io::{Context, Error};

use crate::device::{RECEIVE_BATCH, TRANSMIT_BATCH};
use crate::eal::lock_control;
use crate::ffi::{
    self, Features, OFFLOAD_IPV4_CHECKSUM, OFFLOAD_TCP_CHECKSUM, OFFLOAD_TSO, PortInfo,
    check_status,
};
use crate::interrupt::Interrupt;
use crate::pool::Pool;
use crate::{drivers, host};

const RECEIVE_DESCRIPTORS: u16 = 4096;
pub const TRANSMIT_DESCRIPTORS: u16 = 512;
/// A burst is one buffer, and Intel's descriptors hold less than 16 KiB.
pub const BURST_FRAME_BYTES: usize = (16 << 10) - 128;
/// An Ethernet header, two VLAN tags and the frame check sequence.
const MAX_FRAMING_BYTES: usize = 26;
/// Negotiation takes up to 9 s, and most drivers do not wait for it.
const LINK_TIMEOUT: Duration = Duration::from_secs(10);
const LINK_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What belongs to one receive and one transmit queue.
pub struct QueuePair {
    pub index: u16,
    pub frames: Pool,
    /// Present with TSO.
    pub bursts: Option<Pool>,
    /// Present if the driver has receive interrupts.
    pub interrupt: Option<Interrupt>,
}

pub struct Port {
    pub id: u16,
    info: PortInfo,
    /// In sysfs, if it is a PCI device.
    directory: PathBuf,
    missed_count: AtomicU64,
    /// The driver refers to their buffers until the port is closed.
    retired_queues: Mutex<Vec<QueuePair>>,
}

// SAFETY: The pointers of `info` are valid on any thread, and are used under the control lock.
unsafe impl Send for Port {}
// SAFETY: As for `Send`.
unsafe impl Sync for Port {}

/// Returns what to request of a port that has the `offered` features.
fn select_features(offered: &Features, queue_count: u16) -> Features {
    let transmit_offloads = match offered.transmit_offloads & OFFLOAD_TCP_CHECKSUM {
        0 => 0,
        _ => OFFLOAD_IPV4_CHECKSUM | OFFLOAD_TCP_CHECKSUM | OFFLOAD_TSO,
    };
    Features {
        receive_offloads: offered.receive_offloads & (OFFLOAD_IPV4_CHECKSUM | OFFLOAD_TCP_CHECKSUM),
        transmit_offloads: offered.transmit_offloads & transmit_offloads,
        rss_types: if queue_count > 1 {
            offered.rss_types & ffi::RSS_TCP
        } else {
            0
        },
        queue_count,
    }
}

impl Port {
    /// Attaches the device that `arguments` names. The EAL must be initialized.
    pub fn probe(arguments: &str) -> Result<Self, Error> {
        let port = Self::attach_device(arguments)?;
        let driver = port.get_driver_name();
        if let Some(arguments) =
            drivers::extend_arguments(&driver, ffi::rte_version_year(), arguments)
        {
            drop(port);
            return Self::attach_device(&arguments);
        }
        Ok(port)
    }

    fn attach_device(arguments: &str) -> Result<Self, Error> {
        let name = arguments.split(',').next().unwrap_or_default();
        let directory = host::get_device_directory(arguments);
        let operation = format!("open dpdk.port = {arguments:?}");
        let arguments = CString::new(arguments).context(&operation)?;
        let name = CString::new(name).context(&operation)?;
        let (mut id, mut info) = (0, PortInfo::default());
        let _guard = lock_control();
        // SAFETY: The strings are terminated, and the lock is held.
        unsafe {
            if ffi::rte_eth_dev_get_port_by_name(name.as_ptr(), &mut id) == 0 {
                let cause = "another endpoint uses it; give each endpoint its own port";
                return Err(io::Error::other(cause)).context(operation);
            }
            if ffi::rte_dev_probe(arguments.as_ptr()) < 0
                || ffi::rte_eth_dev_get_port_by_name(name.as_ptr(), &mut id) < 0
            {
                let cause = "no DPDK driver took it; give a full PCI address, such as 0000:3b:02.0, \
                             and bind the device with `dpdk-devbind.py --bind vfio-pci`, except that \
                             a Mellanox one keeps mlx5_core and needs rdma-core; the physical function of an \
                             E810 also needs the firmware package intel/ice/ddp/ice.pkg, and VFIO without an \
                             IOMMU needs CAP_SYS_RAWIO and CAP_SYS_ADMIN";
                return Err(io::Error::other(cause)).context(operation);
            }
            check_status(ffi::tframe_get_port_info(id, &mut info)).context(operation)?;
        }
        Ok(Self {
            id,
            info,
            directory,
            missed_count: AtomicU64::new(0),
            retired_queues: Mutex::default(),
        })
    }

    /// Starts the port with one queue pair per engine.
    pub fn start(
        &mut self,
        engine_count: usize,
        mtu: usize,
        is_ipv6: bool,
    ) -> Result<(Features, Vec<QueuePair>), Error> {
        let max_count = self.info.features.queue_count;
        if !(1..=max_count.into()).contains(&engine_count) {
            return Err(Error::InvalidParameter(format!(
                "engines is {engine_count}, but dpdk.port has {max_count} queues; use 1 to {max_count} engines"
            )));
        }
        let driver = self.get_driver_name();
        let line_offset = drivers::get_line_offset(&driver);
        let has_interrupts = drivers::has_usable_interrupts(&driver, &self.directory);
        let mut features = select_features(&self.info.features, engine_count as u16);
        if !drivers::can_segment(&driver, is_ipv6) {
            features.transmit_offloads &= !OFFLOAD_TSO;
        }
        let _guard = lock_control();
        let queues = self
            .retired_queues
            .get_mut()
            .unwrap_or_else(PoisonError::into_inner);
        // No capability says whether a driver has receive interrupts.
        start_queues(self.id, &features, mtu, line_offset, has_interrupts, queues)
            .or_else(|_| start_queues(self.id, &features, mtu, line_offset, false, queues))?;
        Ok((features, std::mem::take(queues)))
    }

    /// Keeps the buffers of `queue` until the port is closed.
    pub fn retire_queue(&self, queue: QueuePair) {
        self.retired_queues
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .push(queue);
    }

    pub fn get_driver_name(&self) -> String {
        // SAFETY: The name is a terminated string in the driver, which is never unloaded.
        unsafe { CStr::from_ptr(self.info.driver_name) }
            .to_string_lossy()
            .into()
    }

    pub fn get_hardware_address(&self) -> Result<[u8; 6], Error> {
        let mut words = [0; 3];
        let _guard = lock_control();
        // SAFETY: The port is open, and the lock is held.
        check_status(unsafe { ffi::rte_eth_macaddr_get(self.id, &mut words) })
            .context("read the hardware address of dpdk.port")?;
        Ok(std::array::from_fn(|index| {
            words[index / 2].to_ne_bytes()[index % 2]
        }))
    }

    /// Waits for the link, and returns its rate in bits per second if the driver knows it.
    pub fn wait_for_link(&self) -> Option<u64> {
        let deadline = Instant::now() + LINK_TIMEOUT;
        while Instant::now() < deadline {
            let guard = lock_control();
            // SAFETY: The port is open, and the lock is held.
            let mbps = unsafe { ffi::tframe_get_link_mbps(self.id) };
            drop(guard);
            if mbps > 0 {
                return (mbps < u32::MAX).then(|| u64::from(mbps) * 1_000_000);
            }
            std::thread::sleep(LINK_POLL_INTERVAL);
        }
        tracing::warn!("dpdk.port has no link after {LINK_TIMEOUT:?}");
        None
    }

    /// Returns the count at the last `update_statistics`.
    pub fn count_missed_packets(&self) -> u64 {
        self.missed_count.load(Ordering::Relaxed)
    }

    /// A virtual function asks its physical one, which takes up to 50 ms.
    pub fn update_statistics(&self) {
        let _guard = lock_control();
        // SAFETY: The port is open, and the lock is held.
        let count = unsafe { ffi::tframe_count_missed_packets(self.id) };
        self.missed_count.fetch_max(count, Ordering::Relaxed);
    }

    pub fn set_multicast_addresses(&self, addresses: &[[u8; 6]]) {
        let align_address = |bytes: &[u8; 6]| {
            std::array::from_fn(|index| u16::from_ne_bytes(bytes.as_chunks().0[index]))
        };
        let mut addresses: Vec<[u16; 3]> = addresses.iter().map(align_address).collect();
        let _guard = lock_control();
        // SAFETY: The port is open, and the lock is held. A driver without the call has no such filter.
        unsafe {
            ffi::rte_eth_dev_set_mc_addr_list(
                self.id,
                addresses.as_mut_ptr(),
                addresses.len() as u32,
            )
        };
    }
}

/// Configures and starts a stopped port, and adds the missing `queues`. The caller holds the control lock.
fn start_queues(
    port: u16,
    features: &Features,
    mtu: usize,
    line_offset: u16,
    has_interrupts: bool,
    queues: &mut Vec<QueuePair>,
) -> Result<(), Error> {
    let check =
        |status| check_status(status).context(format!("start dpdk.port with an MTU of {mtu}"));
    let (mut receive_count, mut transmit_count) = (RECEIVE_DESCRIPTORS, TRANSMIT_DESCRIPTORS);
    // SAFETY: This is the order that ethdev requires, and the pools outlive the port.
    unsafe {
        check(ffi::tframe_configure_port(
            port,
            features,
            mtu as u32,
            has_interrupts,
        ))?;
        check(ffi::rte_eth_dev_adjust_nb_rx_tx_desc(
            port,
            &mut receive_count,
            &mut transmit_count,
        ))?;
        let socket = ffi::rte_eth_dev_socket_id(port);
        // A driver may keep a transmitted buffer until it reuses the descriptor.
        let burst_count = usize::from(transmit_count) + TRANSMIT_BATCH;
        // Drivers also stage received buffers outside their rings.
        let frame_count = burst_count + usize::from(receive_count) + 8 * RECEIVE_BATCH;
        for index in queues.len() as u16..features.queue_count {
            let create_pool = |kind, count, frame_bytes| {
                Pool::create(
                    &format!("{kind}-{port}-{index}"),
                    count,
                    frame_bytes,
                    line_offset,
                    socket,
                )
                .context(format!(
                    "allocate {count} buffers of {frame_bytes} bytes in DPDK's huge pages"
                ))
            };
            let has_tso = features.transmit_offloads & OFFLOAD_TSO != 0;
            // Some NICs count the size of a receive buffer in KiB.
            let frame_bytes = (mtu + MAX_FRAMING_BYTES).next_multiple_of(1024).max(2048);
            queues.push(QueuePair {
                index,
                frames: create_pool("frames", frame_count, frame_bytes)?,
                bursts: has_tso
                    .then(|| create_pool("bursts", burst_count, BURST_FRAME_BYTES))
                    .transpose()?,
                interrupt: None,
            });
        }
        for QueuePair { index, frames, .. } in &*queues {
            check(ffi::rte_eth_rx_queue_setup(
                port,
                *index,
                receive_count,
                socket,
                ptr::null(),
                frames.mempool,
            ))?;
            check(ffi::rte_eth_tx_queue_setup(
                port,
                *index,
                transmit_count,
                socket,
                ptr::null(),
            ))?;
        }
        check(ffi::rte_eth_dev_start(port))?;
        // IPv6 neighbour discovery uses multicast. A driver without this call has no filter for it.
        ffi::rte_eth_allmulticast_enable(port);
        for queue in queues.iter_mut().filter(|_| has_interrupts) {
            queue.interrupt = Interrupt::open(port, queue.index);
        }
    }
    Ok(())
}

impl Drop for Port {
    fn drop(&mut self) {
        let _guard = lock_control();
        // SAFETY: Each device holds the port, so no queue is in use.
        unsafe {
            ffi::rte_eth_dev_stop(self.id);
            ffi::rte_eth_dev_close(self.id);
            ffi::rte_dev_remove(self.info.device);
        }
        // The next port with this identifier reuses the names of the pools.
        self.retired_queues = Mutex::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_only_offered_features_and_never_coalescing() {
        let none = Features {
            queue_count: 2,
            ..Features::default()
        };
        assert_eq!(select_features(&none, 2), none);
        let tso_without_checksum = Features {
            transmit_offloads: OFFLOAD_TSO,
            ..none
        };
        assert_eq!(select_features(&tso_without_checksum, 2), none);

        let all = Features {
            receive_offloads: !0,
            transmit_offloads: !0,
            rss_types: !0,
            queue_count: 64,
        };
        let checksums = OFFLOAD_IPV4_CHECKSUM | OFFLOAD_TCP_CHECKSUM;
        let expected = Features {
            receive_offloads: checksums,
            transmit_offloads: checksums | OFFLOAD_TSO,
            rss_types: ffi::RSS_TCP,
            queue_count: 2,
        };
        assert_eq!(select_features(&all, 2), expected);
        assert_eq!(select_features(&all, 1).rss_types, 0);
    }
}
