//! Sharing one link's capacity estimate, pacing and grant budget among a user's processes.
//!
//! The state is a System V segment that is marked for removal, so it ends with its last process.
//! Linux still lets its owner attach it by identifier. Each process advertises that identifier in the
//! name of an abstract Unix socket, which belongs to the network namespace and ends with the process.

use std::hash::{BuildHasher, Hash};
use std::io;
use std::ops::Deref;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::ptr::{self, NonNull};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use rustix::process::geteuid;
use tframe_proto::{Link, LinkMemory};

/// A process waits for another that is attaching, but not for one that was stopped meanwhile.
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(1);
const LOCK_ATTEMPTS: usize = 100;

#[repr(C)]
struct Content {
    /// Any user can advertise any identifier, so a segment states which link it is for.
    key: AtomicU64,
    memory: LinkMemory,
}

/// An attached segment.
#[derive(Debug)]
struct Segment {
    id: i32,
    content: NonNull<Content>,
    advertisement: Option<UnixDatagram>,
}

// SAFETY: `Content` consists of atomic integers.
unsafe impl Send for Segment {}
// SAFETY: As for `Send`.
unsafe impl Sync for Segment {}

impl Segment {
    fn create(key: u64) -> Option<Self> {
        // SAFETY: The call takes no pointer.
        let id = unsafe { libc::shmget(libc::IPC_PRIVATE, size_of::<Content>(), 0o600) };
        let segment = Self::attach(id);
        // SAFETY: `IPC_RMID` ignores the buffer.
        unsafe { libc::shmctl(id, libc::IPC_RMID, ptr::null_mut()) };
        segment.inspect(|segment| segment.get_content().key.store(key, Relaxed))
    }

    /// Returns `None` unless this user has created the segment with the size of `Content`.
    fn attach(id: i32) -> Option<Self> {
        // SAFETY: The kernel chooses the address, so no existing memory is replaced.
        let address = unsafe { libc::shmat(id, ptr::null(), 0) };
        let content = NonNull::new(address.cast()).filter(|_| address as isize != -1)?;
        let segment = Self {
            id,
            content,
            advertisement: None,
        };
        // SAFETY: `shmid_ds` is plain data, which the call fills. After a failure its size stays 0.
        let status = unsafe {
            let mut status: libc::shmid_ds = std::mem::zeroed();
            libc::shmctl(id, libc::IPC_STAT, &mut status);
            status
        };
        (status.shm_segsz == size_of::<Content>() && status.shm_perm.cuid == geteuid().as_raw())
            .then_some(segment)
    }

    fn get_content(&self) -> &Content {
        // SAFETY: `attach` has checked the size, the address is page-aligned, and every bit pattern
        // is a valid `Content`.
        unsafe { self.content.as_ref() }
    }
}

impl Deref for Segment {
    type Target = LinkMemory;

    fn deref(&self) -> &LinkMemory {
        &self.get_content().memory
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        // SAFETY: No reference to the content outlives `self`.
        unsafe { libc::shmdt(self.content.as_ptr().cast()) };
    }
}

fn bind_name(name: &str) -> io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?)
}

fn acquire_lock(name: &str) -> Option<UnixDatagram> {
    for _ in 0..LOCK_ATTEMPTS {
        match bind_name(name) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                std::thread::sleep(LOCK_RETRY_INTERVAL)
            }
            result => return result.ok(),
        }
    }
    None
}

fn open_segment(description: impl Hash) -> Option<Segment> {
    // Identifiers and the clock have a meaning only within these namespaces.
    let namespaces =
        ["ipc", "time"].map(|kind| std::fs::read_link(format!("/proc/thread-self/ns/{kind}")).ok());
    let key = FxBuildHasher.hash_one((
        LinkMemory::VERSION,
        geteuid().as_raw(),
        namespaces,
        description,
    ));
    let prefix = format!("tframe-link/{key:016x}/");
    let _lock = acquire_lock(&format!("{prefix}lock"));
    let sockets = std::fs::read("/proc/thread-self/net/unix").ok()?;
    let mut segment = String::from_utf8_lossy(&sockets)
        .lines()
        .filter_map(|line| {
            Segment::attach(
                line.split_once(&prefix)?
                    .1
                    .split_once('/')?
                    .0
                    .parse()
                    .ok()?,
            )
        })
        .find(|segment| segment.get_content().key.load(Relaxed) == key)
        .or_else(|| Segment::create(key))?;
    segment.advertisement =
        bind_name(&format!("{prefix}{}/{}", segment.id, crate::get_time())).ok();
    Some(segment)
}

/// Returns the link of `interface` in this network namespace. This user's processes share it if they
/// state the same `bits_per_second`. Where the system allows no shared memory, it is private.
pub fn open_shared_link(interface: &str, bits_per_second: Option<u64>) -> Link {
    match open_segment((interface, bits_per_second)) {
        Some(segment) => Link::with_memory(bits_per_second, segment),
        None => Link::new(bits_per_second),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_is_shared_until_its_last_user_ends() {
        let open = |interface| open_segment((interface, std::process::id())).unwrap();
        let [first, second] = std::thread::scope(|scope| {
            [(); 2]
                .map(|()| scope.spawn(|| open("eth0")))
                .map(|thread| thread.join().unwrap())
        });
        let id = first.id;
        assert_eq!(second.id, id);
        assert_ne!(open("eth1").id, id);
        drop(first);
        assert_eq!(open("eth0").id, id);
        drop(second);
        assert!(Segment::attach(id).is_none());
    }

    #[test]
    fn an_advertised_segment_of_another_link_is_ignored() {
        let open = |interface| open_segment((interface, std::process::id())).unwrap();
        let key = open("eth2").get_content().key.load(Relaxed);
        let other = open("eth3");
        let _socket = bind_name(&format!("tframe-link/{key:016x}/{}/0", other.id)).unwrap();
        assert_ne!(open("eth2").id, other.id);
    }
}
