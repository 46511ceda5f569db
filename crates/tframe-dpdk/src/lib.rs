//! The DPDK device for tframe. The crate is empty without its `dpdk` feature.
//!
//! The device uses only the generic ethdev interface, and chooses offloads by capability. Whatever
//! is not a framed packet passes between the port and the kernel through a TAP interface: see
//! [`tframe_io::exception`]. `docs/devices.md` describes the set-up.
#![cfg(feature = "dpdk")]
#![allow(unsafe_code)]

mod device;
mod drivers;
mod eal;
mod events;
mod ffi;
mod flow_table;
mod history;
mod host;
mod interrupt;
mod pool;
mod port;
mod slot;
mod supervisor;

use std::sync::Arc;

use tframe_io::exception::{ETHERNET_HEADER_BYTES, Tap};
use tframe_io::{Context, Device, DeviceInfo, DeviceKind, Error, Ports};

use self::device::DpdkDevice;
pub use self::flow_table::register_rule_table;
use self::port::{BURST_FRAME_BYTES, Port};
use self::slot::{Slot, SlotDevice};
use self::supervisor::Supervisor;

/// Opens one device per engine for the address and ports that `ports` holds.
///
/// `port_arguments` is a PCI address or the name of a virtual device, optionally followed by the
/// driver's `,key=value` arguments. `eal_arguments` must be the same throughout a process.
pub fn open_devices(
    ports: &Ports,
    port_arguments: &str,
    eal_arguments: &[String],
    engine_count: usize,
) -> Result<(Vec<Box<dyn Device>>, DeviceInfo), Error> {
    open_tap_devices(
        Tap::attach(ports)?,
        port_arguments,
        eal_arguments,
        engine_count,
    )
}

/// Like [`open_devices`], for the address and ports of `tap`.
pub fn open_tap_devices(
    tap: Tap,
    port_arguments: &str,
    eal_arguments: &[String],
    engine_count: usize,
) -> Result<(Vec<Box<dyn Device>>, DeviceInfo), Error> {
    tap.check_routes()?;
    host::check_device(port_arguments, engine_count)?;
    host::open_without_inheritance(|| eal::initialize_eal(eal_arguments))?;
    let slots = (0..engine_count)
        .map(|_| Slot::new())
        .collect::<Result<Vec<_>, _>>()
        .context("create the descriptors of dpdk.port")?;
    let (sender, requests) = std::sync::mpsc::channel();
    let mut supervisor = Supervisor {
        port_arguments: port_arguments.into(),
        binding: tap.get_binding(),
        slots: slots.clone(),
        sender,
        port: None,
        rules: None,
        multicast_addresses: Vec::new(),
    };
    let info = supervisor.open_port(tap)?;
    let thread = Arc::new(supervisor.start_thread(requests)?);
    let create_device = |slot| Box::new(SlotDevice::new(slot, thread.clone())) as _;
    Ok((slots.into_iter().map(create_device).collect(), info))
}

fn start_port(
    tap: Tap,
    port_arguments: &str,
    engine_count: usize,
) -> Result<(Arc<Port>, Vec<DpdkDevice>, DeviceInfo), Error> {
    let interface = tap.get_interface().clone();
    let mut port = host::open_without_inheritance(|| Port::probe(port_arguments))?;
    let (features, queues) = host::open_without_inheritance(|| {
        port.start(engine_count, interface.mtu, tap.get_address().is_ipv6())
    })?;
    let link_bits_per_second = port.wait_for_link();
    let paths = tap.start(port.get_hardware_address()?, engine_count)?;

    let has_tso = features.transmit_offloads & ffi::OFFLOAD_TSO != 0;
    let accelerations = [
        ("TSO", has_tso),
        ("transmit checksums", features.transmit_offloads != 0),
        (
            "receive checksums",
            features.receive_offloads & ffi::OFFLOAD_TCP_CHECKSUM != 0,
        ),
        ("RSS", features.rss_types != 0),
        ("receive interrupts", queues[0].interrupt.is_some()),
    ]
    .map(|(name, is_used)| format!("{}{name}", if is_used { "" } else { "no " }));
    let info = DeviceInfo {
        kind: DeviceKind::Dpdk,
        interface: interface.name,
        mtu: interface.mtu,
        max_burst_bytes: if has_tso {
            BURST_FRAME_BYTES - ETHERNET_HEADER_BYTES
        } else {
            0
        },
        link_bits_per_second,
        description: format!(
            "DPDK {}, {}",
            port.get_driver_name(),
            accelerations.join(", ")
        ),
    };
    let port = Arc::new(port);
    let devices = queues.into_iter().zip(paths).map(|(queue, path)| {
        DpdkDevice::new(port.clone(), queue, path, features.transmit_offloads)
    });
    Ok((port.clone(), devices.collect(), info))
}
