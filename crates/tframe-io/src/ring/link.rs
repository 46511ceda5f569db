//! The creation and layout of a link's shared memory.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use rustix::fs::{MemfdFlags, SealFlags};

use super::Side;
use super::channel::{CHANNEL_BYTES, Channel};
use crate::error::{self, Context, Error};
use crate::sys::{CACHE_LINE_BYTES, Mapping};

const MAX_QUEUES: usize = 64;
/// The file starts with 32-bit words: this one, the two queue counts, and the creator's
/// descriptor number of each queue's doorbell.
const MAGIC: u32 = u32::from_be_bytes(*b"tfr1");
const HEADER_WORDS: usize = 3 + 2 * MAX_QUEUES;
/// One byte per side, set when the side first steers a flow.
const HAS_STEERED_OFFSET: usize = 2048;
const QUEUE_FLAGS_OFFSET: usize = 4096;
const QUEUE_FLAGS_BYTES: usize = 2 * CACHE_LINE_BYTES;
const STEERING_OFFSET: usize = QUEUE_FLAGS_OFFSET + 2 * MAX_QUEUES * QUEUE_FLAGS_BYTES;
const STEERING_ENTRIES: usize = 1 << 18;
const CHANNELS_OFFSET: usize = STEERING_OFFSET + 2 * STEERING_ENTRIES;

/// Shared memory that connects every queue of one [`Side`] to every queue of the other.
///
/// It must exist until the other processes have opened its [path](Self::get_path). They must run
/// as the same user in the same user namespace, and they trust each other. Each pair of queues
/// takes about 4 MiB.
#[derive(Debug)]
pub struct RingLink {
    path: PathBuf,
    _memory: File,
    /// Pipes, because unlike an eventfd they can be opened through `/proc`.
    _doorbells: Vec<OwnedFd>,
}

impl RingLink {
    /// Creates a link with the given number of queues on each side.
    pub fn create(host_queue_count: usize, network_queue_count: usize) -> Result<Self, Error> {
        error::check_count("host_queue_count", host_queue_count, MAX_QUEUES)?;
        error::check_count("network_queue_count", network_queue_count, MAX_QUEUES)?;
        Self::create_files([host_queue_count, network_queue_count]).context("create a ring link")
    }

    fn create_files(queue_counts: [usize; 2]) -> io::Result<Self> {
        let doorbells = (0..queue_counts.iter().sum())
            .map(|_| Ok(io::pipe()?.0.into()))
            .collect::<io::Result<Vec<OwnedFd>>>()?;
        let memory = File::from(rustix::fs::memfd_create(
            "tframe-ring",
            MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING,
        )?);
        memory.set_len(get_file_size(queue_counts) as u64)?;
        rustix::fs::fcntl_add_seals(&memory, SealFlags::SHRINK)?;
        let header: Vec<u8> = [MAGIC, queue_counts[0] as u32, queue_counts[1] as u32]
            .into_iter()
            .chain(doorbells.iter().map(|doorbell| doorbell.as_raw_fd() as u32))
            .flat_map(u32::to_ne_bytes)
            .collect();
        memory.write_all_at(&header, 0)?;
        let path = std::fs::canonicalize("/proc/self/fd")?.join(memory.as_raw_fd().to_string());
        Ok(Self {
            path,
            _memory: memory,
            _doorbells: doorbells,
        })
    }

    /// Returns the path by which this and other processes open the link.
    pub fn get_path(&self) -> PathBuf {
        self.path.clone()
    }
}

fn get_file_size([host_queue_count, network_queue_count]: [usize; 2]) -> usize {
    CHANNELS_OFFSET + 2 * host_queue_count * network_queue_count * CHANNEL_BYTES
}

/// An open link.
pub(super) struct LinkMemory {
    mapping: Arc<Mapping>,
    queue_counts: [usize; 2],
    doorbells: Vec<File>,
    /// Holds the lock that makes this process the only user of its side.
    _file: File,
}

impl LinkMemory {
    pub(super) fn open(path: &Path, side: Side) -> io::Result<Self> {
        let open = |path: &Path| {
            File::options()
                .read(true)
                .write(true)
                .custom_flags(libc::O_NONBLOCK)
                .open(path)
        };
        let file = open(path)?;
        let mut header = [[0; 4]; HEADER_WORDS];
        let is_complete = file.read_exact_at(header.as_flattened_mut(), 0).is_ok();
        let [
            magic,
            host_queue_count,
            network_queue_count,
            descriptors @ ..,
        ] = header.map(u32::from_ne_bytes);
        let queue_counts = [host_queue_count as usize, network_queue_count as usize];
        // Access to a mapping beyond the end of its file raises SIGBUS.
        let is_sealed =
            rustix::fs::fcntl_get_seals(&file).is_ok_and(|seals| seals.contains(SealFlags::SHRINK));
        if !is_complete
            || !is_sealed
            || magic != MAGIC
            || queue_counts
                .iter()
                .any(|count| !(1..=MAX_QUEUES).contains(count))
            || file.metadata()?.len() != get_file_size(queue_counts) as u64
        {
            return Err(io::Error::other(
                "it is not a ring link; use the path of a running emulator's link",
            ));
        }
        lock_side(&file, side)?;
        let doorbells = descriptors[..queue_counts.iter().sum()]
            .iter()
            .map(|descriptor| open(&path.with_file_name(descriptor.to_string())))
            .collect::<io::Result<_>>()?;
        let mapping = Arc::new(Mapping::map_huge_pages(&file, get_file_size(queue_counts))?);
        Ok(Self {
            mapping,
            queue_counts,
            doorbells,
            _file: file,
        })
    }

    #[inline]
    pub(super) fn get_queue_count(&self, side: Side) -> usize {
        self.queue_counts[side as usize]
    }

    /// Returns the channel from queue `source` of `side` to queue `destination` of the other side.
    pub(super) fn get_channel(&self, side: Side, source: usize, destination: usize) -> Channel {
        let pair = source * self.get_queue_count(side.get_opposite()) + destination;
        Channel::new(
            self.mapping.clone(),
            CHANNELS_OFFSET + (2 * pair + side as usize) * CHANNEL_BYTES,
        )
    }

    pub(super) fn get_doorbell(&self, side: Side, queue: usize) -> &File {
        &self.doorbells[side as usize * self.queue_counts[0] + queue]
    }

    /// Returns the byte that is 1 while a queue's thread may be sleeping.
    #[inline]
    pub(super) fn get_sleep_flag(&self, side: Side, queue: usize) -> &AtomicU8 {
        self.get_byte(QUEUE_FLAGS_OFFSET + (side as usize * MAX_QUEUES + queue) * QUEUE_FLAGS_BYTES)
    }

    #[inline]
    pub(super) fn has_steered(&self, side: Side) -> bool {
        self.get_byte(HAS_STEERED_OFFSET + side as usize)
            .load(Ordering::Relaxed)
            != 0
    }

    /// Returns the queue of `side` that receives the flows with this hash, if one has been set.
    #[inline]
    pub(super) fn get_steering(&self, side: Side, flow_hash: u64) -> Option<usize> {
        let entry = self
            .get_steering_entry(side, flow_hash)
            .load(Ordering::Relaxed);
        usize::from(entry)
            .checked_sub(1)
            .filter(|&queue| queue < self.get_queue_count(side))
    }

    pub(super) fn set_steering(&self, side: Side, flow_hash: u64, queue: Option<usize>) {
        if !self.has_steered(side) {
            self.get_byte(HAS_STEERED_OFFSET + side as usize)
                .store(1, Ordering::Relaxed);
        }
        let (entry, value) = (
            self.get_steering_entry(side, flow_hash),
            queue.map_or(0, |queue| queue as u8 + 1),
        );
        // A store would take the cache line from the threads that read it.
        if entry.load(Ordering::Relaxed) != value {
            entry.store(value, Ordering::Relaxed);
        }
    }

    #[inline]
    fn get_steering_entry(&self, side: Side, flow_hash: u64) -> &AtomicU8 {
        self.get_byte(
            STEERING_OFFSET
                + side as usize * STEERING_ENTRIES
                + flow_hash as usize % STEERING_ENTRIES,
        )
    }

    #[inline]
    fn get_byte(&self, offset: usize) -> &AtomicU8 {
        // SAFETY: The byte lives as long as the mapping and is only accessed atomically.
        unsafe { AtomicU8::from_ptr(self.mapping.get_pointer(offset, 1)) }
    }
}

/// Locks the byte of `side` until `file` is closed, so that each channel has one user at each end.
fn lock_side(file: &File, side: Side) -> io::Result<()> {
    let lock = libc::flock {
        l_type: libc::F_WRLCK as _,
        l_whence: libc::SEEK_SET as _,
        l_start: side as _,
        l_len: 1,
        l_pid: 0,
    };
    // SAFETY: `F_OFD_SETLK` reads one `flock`.
    if unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &lock) } < 0 {
        return Err(io::Error::other(format!(
            "side {side:?} is already open; close its queues first"
        )));
    }
    Ok(())
}
