//! Namespaces and virtual interfaces for tests and benchmarks, without external programs.
//!
//! Functions that take an interface name act on the calling thread's network namespace.
#![allow(unsafe_code)]

mod link;

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, anyhow};
use rustix::fs::{Mode, OFlags};
use rustix::process::{self, Signal};
use rustix::thread::{self, CapabilitySet, LinkNameSpaceType, UnshareFlags};

pub use link::{
    add_address, add_local_route, add_route, create_veth, disable_arp, set_hardware_address,
    set_link_up, set_offloads, set_queue_length, set_rate_limit,
};

const ISOLATED_TEST_VARIABLE: &str = "TFRAME_ISOLATED_TEST";

fn explain_refusal(cause: io::Error) -> anyhow::Error {
    anyhow!(
        "cannot create a network namespace ({cause}); run as root, or allow user namespaces \
         (sysctl user.max_user_namespaces, kernel.unprivileged_userns_clone or \
         kernel.apparmor_restrict_unprivileged_userns)"
    )
}

fn has_privileges() -> bool {
    let required = CapabilitySet::SYS_ADMIN | CapabilitySet::NET_ADMIN | CapabilitySet::NET_RAW;
    thread::capabilities(None).is_ok_and(|sets| sets.effective.contains(required))
}

/// The lines that map the current user and group to root in a new user namespace.
struct IdentityMaps([String; 2]);

impl IdentityMaps {
    /// Returns `None` if the thread can create network namespaces as it is.
    fn prepare() -> Option<Self> {
        let identifiers = [process::geteuid().as_raw(), process::getegid().as_raw()];
        (!has_privileges()).then(|| Self(identifiers.map(|identifier| format!("0 {identifier} 1"))))
    }
}

/// Moves the thread to a new network namespace with `lo` up, inside a new user namespace if `maps`
/// is given. It does not allocate, so it may run between `fork` and `exec`.
fn unshare_network(maps: Option<&IdentityMaps>) -> io::Result<()> {
    let user_flag = maps.map_or(UnshareFlags::empty(), |_| UnshareFlags::NEWUSER);
    // SAFETY: These flags do not unshare the descriptor table.
    unsafe { thread::unshare_unsafe(UnshareFlags::NEWNET | user_flag)? };
    if let Some(IdentityMaps([user_map, group_map])) = maps {
        for (path, line) in [
            (c"/proc/self/setgroups", "deny"),
            (c"/proc/self/uid_map", user_map),
            (c"/proc/self/gid_map", group_map),
        ] {
            let file = rustix::fs::open(path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?;
            rustix::io::write(file, line.as_bytes())?;
        }
    }
    let mut request = libc::ifreq {
        ifr_name: [0; libc::IFNAMSIZ],
        // SAFETY: All zeros are valid for every field of the union.
        ifr_ifru: unsafe { std::mem::zeroed() },
    };
    request.ifr_name[..2].copy_from_slice(&b"lo".map(|byte| byte as libc::c_char));
    request.ifr_ifru.ifru_flags = libc::IFF_UP as _;
    let socket = UnixDatagram::unbound()?;
    // SAFETY: `SIOCSIFFLAGS` reads one `ifreq`.
    match unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS as _, &request) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Makes the process able to create network namespaces and interfaces.
///
/// A process that lacks the capabilities becomes root of a new user namespace and enters a new
/// network namespace. It must still have only one thread.
pub fn acquire_privileges() -> anyhow::Result<()> {
    match IdentityMaps::prepare() {
        Some(maps) => unshare_network(Some(&maps)).map_err(explain_refusal),
        None => Ok(()),
    }
}

/// Makes `command` start in a new network namespace with `lo` up, as root of a new user namespace
/// if this process lacks the capabilities for that.
pub fn isolate_command(command: &mut Command) {
    let maps = IdentityMaps::prepare();
    // SAFETY: The closure makes only system calls, which are safe after `fork`.
    unsafe { command.pre_exec(move || unshare_network(maps.as_ref())) };
}

/// Makes the process of `command` receive SIGKILL when the thread that spawns it exits.
pub fn kill_with_parent(command: &mut Command) {
    let parent = process::getpid();
    let request_signal = move || {
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have exited before the request.
        if process::getppid() == Some(parent) {
            Ok(())
        } else {
            Err(io::ErrorKind::BrokenPipe.into())
        }
    };
    // SAFETY: The closure makes only system calls, which are safe after `fork`.
    unsafe { command.pre_exec(request_signal) };
}

/// Runs the calling `#[test]` again in an [isolated](isolate_command) process. Start the test with
/// `if !isolate_test() { return; }`.
///
/// Returns `true` in that process, and `false` in the original one once the test has passed.
///
/// # Panics
/// If the test fails in the isolated process, or namespaces are not available.
pub fn isolate_test() -> bool {
    if std::env::var_os(ISOLATED_TEST_VARIABLE).is_some() {
        return true;
    }
    let thread = std::thread::current();
    let name = thread
        .name()
        .expect("the test harness names the thread after the test");
    let mut command = Command::new("/proc/self/exe");
    command
        .args([name, "--exact", "--nocapture"])
        .env(ISOLATED_TEST_VARIABLE, "1");
    isolate_command(&mut command);
    kill_with_parent(&mut command);
    let output = command
        .output()
        .unwrap_or_else(|error| panic!("{}", explain_refusal(error)));
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    print!("{stdout}{stderr}");
    assert!(
        output.status.success() && stdout.contains(" 1 passed"),
        "{name} failed in its namespace: {}",
        output.status
    );
    false
}

/// An anonymous network namespace. It exists while a handle, socket or thread refers to it.
#[derive(Debug)]
pub struct Namespace(OwnedFd);

/// Returns the thread to a namespace when dropped, also during a panic.
struct ReturnGuard(Namespace);

impl Drop for ReturnGuard {
    fn drop(&mut self) {
        self.0
            .enter()
            .expect("a thread that can leave its network namespace can return to it");
    }
}

impl Namespace {
    /// Creates a namespace with `lo` up. See [`acquire_privileges`].
    pub fn create() -> anyhow::Result<Self> {
        let create = || {
            unshare_network(None).map_err(explain_refusal)?;
            Self::get_current()
        };
        std::thread::spawn(create)
            .join()
            .expect("creating a namespace does not panic")
    }

    /// Returns the calling thread's namespace.
    pub fn get_current() -> anyhow::Result<Self> {
        Ok(Self(
            File::open("/proc/thread-self/ns/net")
                .context("cannot open the network namespace")?
                .into(),
        ))
    }

    /// Moves the calling thread to this namespace.
    pub fn enter(&self) -> anyhow::Result<()> {
        thread::move_into_link_name_space(self.as_fd(), Some(LinkNameSpaceType::Network))
            .context("cannot enter a network namespace")
    }

    /// Calls `function` with the thread in this namespace. The sockets, threads and processes that
    /// it creates stay there.
    pub fn run<T>(&self, function: impl FnOnce() -> T) -> anyhow::Result<T> {
        let previous = Self::get_current()?;
        self.enter()?;
        let _guard = ReturnGuard(previous);
        Ok(function())
    }
}

impl AsFd for Namespace {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
