//! Driver settings, through the `SIOCETHTOOL` ioctl.

use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixDatagram;

use crate::sys;

const GET_SETTINGS: u32 = 0x01;
const GET_DRIVER: u32 = 0x03;
const GET_COALESCING: u32 = 0x0e;
const GET_RING_LENGTHS: u32 = 0x10;
const GET_TRANSMIT_CHECKSUM: u32 = 0x16;
const GET_TSO: u32 = 0x1e;
const GET_FLAGS: u32 = 0x25;
const GET_GRO: u32 = 0x2b;
const GET_RSS_TABLE: u32 = 0x38;
const GET_CHANNELS: u32 = 0x3c;
/// The command that sets a value follows the one that gets it.
const SET: u32 = 1;
const FLAG_LRO: u32 = 1 << 15;
const MAX_RSS_ENTRIES: usize = 4096;

/// The offloads of an interface, as `ethtool -k` shows them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offloads {
    /// Transmit checksum offload.
    pub transmit_checksum: bool,
    /// TCP segmentation offload.
    pub tso: bool,
    /// Generic receive offload.
    pub gro: bool,
    /// Large receive offload, which merges segments with different tags.
    pub lro: bool,
}

/// Returns an `ifreq` for the interface `name`, truncated to the kernel's limit.
pub(crate) fn build_interface_request(name: &str) -> libc::ifreq {
    // SAFETY: All zeros are a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (target, byte) in request.ifr_name[..libc::IFNAMSIZ - 1]
        .iter_mut()
        .zip(name.bytes())
    {
        *target = byte as libc::c_char;
    }
    request
}

/// Runs a command of this module and returns the words of its structure, starting at the command.
fn run_command(interface: &str, command: u32, argument: u32) -> io::Result<Vec<u32>> {
    let mut words = vec![0; 2 + MAX_RSS_ENTRIES];
    words[..2].copy_from_slice(&[command, argument]);
    let mut request = build_interface_request(interface);
    request.ifr_ifru.ifru_data = words.as_mut_ptr().cast();
    let socket = UnixDatagram::unbound()?;
    // SAFETY: `words` has room for the largest result of this module's commands, the RSS table.
    sys::check_status(unsafe {
        libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request)
    })?;
    Ok(words)
}

pub(crate) fn get_offloads(interface: &str) -> io::Result<Offloads> {
    let get_value = |command| run_command(interface, command, 0).map(|words| words[1]);
    Ok(Offloads {
        transmit_checksum: get_value(GET_TRANSMIT_CHECKSUM)? != 0,
        tso: get_value(GET_TSO)? != 0,
        gro: get_value(GET_GRO)? != 0,
        lro: get_value(GET_FLAGS)? & FLAG_LRO != 0,
    })
}

/// Turns the offloads of `interface` on or off.
pub fn set_offloads(interface: &str, offloads: Offloads) -> io::Result<()> {
    let other_flags = run_command(interface, GET_FLAGS, 0)?[1] & !FLAG_LRO;
    for (command, value) in [
        (GET_TRANSMIT_CHECKSUM, offloads.transmit_checksum.into()),
        (GET_TSO, offloads.tso.into()),
        (GET_GRO, offloads.gro.into()),
        (
            GET_FLAGS,
            other_flags | if offloads.lro { FLAG_LRO } else { 0 },
        ),
    ] {
        // One command sets several features, whose states may differ.
        if run_command(interface, command, 0)?[1] != value {
            run_command(interface, command + SET, value)?;
        }
    }
    Ok(())
}

pub(crate) fn get_driver_name(interface: &str) -> Option<String> {
    let words = run_command(interface, GET_DRIVER, 0).ok()?;
    let bytes = words[1..9].iter().flat_map(|word| word.to_ne_bytes());
    Some(
        bytes
            .take_while(|&byte| byte != 0)
            .map(char::from)
            .collect(),
    )
}

/// Returns the speed that the driver reports, in bits per second.
pub(crate) fn get_speed(interface: &str) -> Option<u64> {
    let words = run_command(interface, GET_SETTINGS, 0).ok()?;
    // `speed` and `speed_hi` of `ethtool_cmd` each start a word.
    let [low, high] = [3, 7].map(|index| {
        let [first, second, ..] = words[index].to_ne_bytes();
        u32::from(u16::from_ne_bytes([first, second]))
    });
    let megabits = high << 16 | low;
    (megabits != 0 && megabits != u32::MAX).then(|| u64::from(megabits) * 1_000_000)
}

pub(crate) fn get_receive_queue_count(interface: &str) -> Option<usize> {
    let words = run_command(interface, GET_CHANNELS, 0).ok()?;
    // `rx_count` and `combined_count` of `ethtool_channels`.
    Some((words[5] + words[8]) as usize).filter(|&count| count != 0)
}

pub(crate) fn get_rss_table(interface: &str) -> Option<Vec<u32>> {
    let words = run_command(interface, GET_RSS_TABLE, MAX_RSS_ENTRIES as u32).ok()?;
    words[2..].get(..words[1] as usize).map(<[u32]>::to_vec)
}

/// How long a NIC may delay a receive interrupt, as `ethtool -c` shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InterruptModeration {
    /// `rx-usecs`.
    pub delay_us: u32,
    /// Whether the driver raises the delay with the load.
    pub is_adaptive: bool,
}

pub(crate) fn get_interrupt_moderation(interface: &str) -> Option<InterruptModeration> {
    let words = run_command(interface, GET_COALESCING, 0).ok()?;
    // `rx_coalesce_usecs` and `use_adaptive_rx_coalesce` of `ethtool_coalesce`.
    Some(InterruptModeration {
        delay_us: words[1],
        is_adaptive: words[10] != 0,
    })
}

pub(crate) fn get_receive_ring_length(interface: &str) -> Option<u32> {
    // `rx_pending` of `ethtool_ringparam`.
    Some(run_command(interface, GET_RING_LENGTHS, 0).ok()?[5])
}
