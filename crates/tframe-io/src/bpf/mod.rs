//! eBPF maps, programs and links. Each is a descriptor, so closing it undoes its effect.

mod assembler;
pub(crate) mod programs;

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::Ordering;

use libc::c_int;

use self::assembler::Instruction;
use crate::sys;

const MAP_CREATE: c_int = 0;
const MAP_UPDATE: c_int = 2;
const MAP_DELETE: c_int = 3;
const PROGRAM_LOAD: c_int = 5;
const LINK_CREATE: c_int = 28;
const FLAG_NO_PREALLOCATION: u32 = 1;
const FLAG_MAPPABLE: u32 = 1 << 10;

/// Runs a command whose `bpf_attr` starts with `attributes`.
///
/// # Safety
/// The addresses in `attributes` must be valid for what the command does with them.
unsafe fn run_command<const N: usize>(
    command: c_int,
    mut attributes: [u32; N],
) -> io::Result<c_int> {
    // SAFETY: The kernel accesses only `attributes` and what the caller vouches for.
    let status = unsafe {
        libc::syscall(
            libc::SYS_bpf,
            command,
            attributes.as_mut_ptr(),
            size_of_val(&attributes),
        )
    };
    sys::check_status(status as c_int)
}

/// Like [`run_command`], for a command that returns a descriptor.
///
/// # Safety
/// As for [`run_command`].
unsafe fn create_object<const N: usize>(
    command: c_int,
    attributes: [u32; N],
) -> io::Result<OwnedFd> {
    // SAFETY: The descriptor is new, and the caller vouches for the addresses.
    unsafe { Ok(OwnedFd::from_raw_fd(run_command(command, attributes)?)) }
}

/// Returns the two words of an address field.
fn split_address<T: ?Sized>(value: &T) -> [u32; 2] {
    let address = (&raw const *value).cast::<u8>().expose_provenance() as u64;
    let bytes = address.to_ne_bytes();
    let (words, _) = bytes.as_chunks();
    [words[0], words[1]].map(u32::from_ne_bytes)
}

/// A map from keys of `KEY_BYTES` bytes to 32-bit values.
pub(crate) struct Map<const KEY_BYTES: usize>(OwnedFd);

impl<const KEY_BYTES: usize> Map<KEY_BYTES> {
    /// Creates a hash table that allocates entries as they are inserted.
    pub(crate) fn create_hash_table(max_entries: u32) -> io::Result<Self> {
        Self::create(1, max_entries, FLAG_NO_PREALLOCATION)
    }

    /// Creates an array of `AF_XDP` sockets.
    pub(crate) fn create_socket_array(length: u32) -> io::Result<Self> {
        Self::create(17, length, 0)
    }

    fn create(map_type: u32, max_entries: u32, flags: u32) -> io::Result<Self> {
        // SAFETY: The attributes hold no address.
        unsafe {
            create_object(
                MAP_CREATE,
                [map_type, KEY_BYTES as u32, 4, max_entries, flags],
            )
        }
        .map(Self)
    }

    /// Sets the value of `key`, or with `None` removes it.
    pub(crate) fn set_value(&self, key: [u8; KEY_BYTES], value: Option<u32>) -> io::Result<()> {
        let [key_0, key_1] = split_address(&key);
        let [value_0, value_1] = value.as_ref().map_or([0; 2], split_address);
        let command = if value.is_some() {
            MAP_UPDATE
        } else {
            MAP_DELETE
        };
        // SAFETY: The kernel reads a key and a value of the sizes that the map was created with.
        unsafe {
            run_command(
                command,
                [self.0.as_raw_fd() as u32, 0, key_0, key_1, value_0, value_1],
            )
        }
        .map(drop)
    }
}

/// A bitmap of ports, as an array of 32-bit words. Changing it takes no system call.
pub(crate) struct PortTable {
    map: Map<4>,
    values: sys::Mapping,
}

impl PortTable {
    const LENGTH: usize = 1 << (u16::BITS - Self::INDEX_SHIFT);
    /// A word has the bits of 32 ports, and the kernel pads it to this size.
    const VALUE_BYTES: usize = 8;
    const INDEX_SHIFT: u32 = 5;

    pub(crate) fn create() -> io::Result<Self> {
        let map = Map::create(2, Self::LENGTH as u32, FLAG_MAPPABLE)?;
        let values = sys::Mapping::map_shared(&map.0, 0, Self::LENGTH * Self::VALUE_BYTES)?;
        Ok(Self { map, values })
    }

    pub(crate) fn set_member(&self, port: u16, is_member: bool) {
        let index = usize::from(port >> Self::INDEX_SHIFT);
        let value = self.values.get_word(index * Self::VALUE_BYTES);
        // The bit is in both halves, so the first one has it in either byte order.
        let mask = 0x1_0000_0001 << (port % 32);
        match is_member {
            true => value.fetch_or(mask, Ordering::Relaxed),
            false => value.fetch_and(!mask, Ordering::Relaxed),
        };
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ProgramType {
    SocketFilter = 1,
    TrafficControl = 3,
    Xdp = 6,
}

/// Where a program runs on an interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hook {
    /// After packet sockets and before the IP layer.
    TcxIngress,
    /// In the driver.
    NativeXdp,
    /// Before packet sockets, on any interface.
    GenericXdp,
}

/// A program that the kernel has verified.
pub(crate) struct Program(pub(crate) OwnedFd);

impl Program {
    fn load(program_type: ProgramType, instructions: &[Instruction]) -> io::Result<Self> {
        let [code_0, code_1] = split_address(instructions);
        let [license_0, license_1] = split_address(c"Dual MIT/GPL");
        let attributes = [
            program_type as u32,
            instructions.len() as u32,
            code_0,
            code_1,
            license_0,
            license_1,
        ];
        // SAFETY: The kernel reads the instructions and the terminated string.
        unsafe { create_object(PROGRAM_LOAD, attributes) }.map(Self)
    }

    /// Runs the program on an interface until the returned link is closed.
    pub(crate) fn attach(&self, interface_index: u32, hook: Hook) -> io::Result<OwnedFd> {
        let (attach_type, flags) = match hook {
            Hook::TcxIngress => (46, 0),
            Hook::NativeXdp => (37, 1 << 2),
            Hook::GenericXdp => (37, 1 << 1),
        };
        // SAFETY: The attributes hold no address.
        unsafe {
            create_object(
                LINK_CREATE,
                [
                    self.0.as_raw_fd() as u32,
                    interface_index,
                    attach_type,
                    flags,
                ],
            )
        }
    }
}
