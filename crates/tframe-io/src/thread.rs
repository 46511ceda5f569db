//! CPU affinity, capabilities and the network namespace, which Linux keeps per thread, and the threads' heaps.

use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::thread::{self, CapabilitySet, CapabilitySets, CpuSet, LinkNameSpaceType};

use crate::error::{Context, Error};
use crate::ports::get_namespace;
use crate::sys;

/// Restricts the calling thread to one CPU.
pub fn pin_thread(cpu: usize) -> Result<(), Error> {
    let mut cpus = CpuSet::new();
    if cpu < CpuSet::MAX_CPU {
        cpus.set(cpu);
    }
    thread::sched_setaffinity(None, &cpus).map_err(|_| {
        Error::InvalidParameter(format!(
            "CPU {cpu} is offline or outside this process's cpuset; choose one that `taskset -cp $$` lists"
        ))
    })
}

/// Returns the CPUs that the calling thread may run on, in ascending order.
pub fn list_allowed_cpus() -> Result<Vec<usize>, Error> {
    let cpus = thread::sched_getaffinity(None).context("read the CPU affinity")?;
    Ok((0..CpuSet::MAX_CPU)
        .filter(|&cpu| cpus.is_set(cpu))
        .collect())
}

static EXPECTS_DROP: AtomicBool = AtomicBool::new(false);

/// Announces [`drop_capabilities`] to the devices that are opened from now on. They then open all the
/// sockets that they may need, and their threads drop their capabilities. By default those keep them,
/// because glibc aborts if `setuid` fails on only some threads.
pub fn announce_capability_drop() {
    EXPECTS_DROP.store(true, Ordering::Relaxed);
}

pub(crate) fn is_capability_drop_announced() -> bool {
    EXPECTS_DROP.load(Ordering::Relaxed)
}

/// Called by a thread that needs no capability.
pub(crate) fn apply_confinement() {
    if is_capability_drop_announced() {
        let _ = drop_capabilities();
    }
}

/// Drops all capabilities of the calling thread and of the threads that it starts later.
/// Open devices and ports keep working.
pub fn drop_capabilities() -> Result<(), Error> {
    let none = CapabilitySet::empty();
    let sets = CapabilitySets {
        effective: none,
        permitted: none,
        inheritable: none,
    };
    thread::set_capabilities(None, sets).context("drop capabilities")
}

/// Returns the allocator's free pages to the kernel. Glibc otherwise keeps those below a used one.
pub fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: The function is thread-safe, and has no precondition.
    unsafe {
        libc::malloc_trim(0)
    };
}

/// Makes the allocator keep the process's freed blocks of up to 32 MiB. Returning one to the kernel
/// interrupts every CPU that runs a thread of the process.
pub fn retain_free_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: The function is thread-safe, and checks its arguments.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, libc::c_int::MAX);
        // Above the size of a thread's heap, this also keeps empty heaps mapped.
        libc::mallopt(libc::M_TOP_PAD, 64 << 20)
    };
}

/// Moves the calling thread to the network namespace of `socket`, and returns that namespace's cookie.
/// Returns `None` if the thread is there already. Otherwise it needs `CAP_NET_ADMIN` and `CAP_SYS_ADMIN`.
pub fn enter_namespace(socket: impl AsFd) -> io::Result<Option<u64>> {
    let socket = socket.as_fd();
    let cookie = get_namespace(socket)?;
    if cookie == get_namespace(UnixDatagram::unbound()?)? {
        return Ok(None);
    }
    // SAFETY: `SIOCGSKNS` has no argument, and returns a new descriptor.
    let namespace = unsafe {
        let descriptor = libc::ioctl(socket.as_raw_fd(), libc::SIOCGSKNS);
        sys::check_status(descriptor)?;
        OwnedFd::from_raw_fd(descriptor)
    };
    thread::move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
    Ok(Some(cookie))
}
