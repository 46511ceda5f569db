//! CPU affinity and capabilities, which Linux keeps per thread, and the threads' heaps.

use rustix::thread::{self, CapabilitySet, CapabilitySets, CpuSet};

use crate::error::{Context, Error};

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
