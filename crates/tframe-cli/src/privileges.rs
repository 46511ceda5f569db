//! Lets an executable that has file capabilities create user namespaces.

use anyhow::Context;
use rustix::process::{DumpableBehavior, getegid, geteuid, getgid, getuid, set_dumpable_behavior};
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};

/// Drops the capabilities of a process that needs a user namespace to create network namespaces.
/// The process must still have only one thread.
///
/// After `setcap`, the process starts non-dumpable, so root owns its `/proc/self/uid_map`. Once it
/// has no more privileges than its user, it can safely be dumpable again.
pub fn drop_file_capabilities() -> anyhow::Result<()> {
    let sets = capabilities(None).context("cannot read the capabilities")?;
    let is_set_id = geteuid() != getuid() || getegid() != getgid();
    if is_set_id || geteuid().is_root() || sets.effective.contains(CapabilitySet::SYS_ADMIN) {
        return Ok(());
    }
    let empty_sets = CapabilitySets {
        effective: CapabilitySet::empty(),
        permitted: CapabilitySet::empty(),
        inheritable: CapabilitySet::empty(),
    };
    set_capabilities(None, empty_sets)
        .and_then(|()| set_dumpable_behavior(DumpableBehavior::Dumpable))
        .context("cannot drop the file capabilities")
}
