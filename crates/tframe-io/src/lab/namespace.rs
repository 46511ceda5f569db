//! User and network namespaces.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::fs::{Mode, OFlags};
use rustix::process::{self, Signal};
use rustix::thread::{self, CapabilitySet, LinkNameSpaceType, UnshareFlags};

use crate::error::{Context, Error};
use crate::{ethtool, sys};

const ISOLATED_TEST_VARIABLE: &str = "TFRAME_ISOLATED_TEST";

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
    let mut request = ethtool::build_interface_request("lo");
    request.ifr_ifru.ifru_flags = libc::IFF_UP as _;
    let socket = UnixDatagram::unbound()?;
    // SAFETY: `SIOCSIFFLAGS` reads one `ifreq`.
    sys::check_status(unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS as _, &request) })
        .map(drop)
}

/// Makes the process able to create network namespaces and interfaces.
///
/// A process that lacks the capabilities becomes root of a new user namespace and enters a new
/// network namespace. It must still have only one thread.
pub fn acquire_privileges() -> Result<(), Error> {
    match IdentityMaps::prepare() {
        Some(maps) => unshare_network(Some(&maps)).map_err(Error::NamespacesUnavailable),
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
        .unwrap_or_else(|error| panic!("{}", Error::NamespacesUnavailable(error)));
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
    pub fn create() -> Result<Self, Error> {
        let create = || {
            unshare_network(None).map_err(Error::NamespacesUnavailable)?;
            Self::get_current()
        };
        std::thread::spawn(create)
            .join()
            .expect("creating a namespace does not panic")
    }

    /// Returns the calling thread's namespace.
    pub fn get_current() -> Result<Self, Error> {
        Ok(Self(
            File::open("/proc/thread-self/ns/net")
                .context("open the network namespace")?
                .into(),
        ))
    }

    /// Moves the calling thread to this namespace.
    pub fn enter(&self) -> Result<(), Error> {
        thread::move_into_link_name_space(self.as_fd(), Some(LinkNameSpaceType::Network))
            .context("enter a network namespace")
    }

    /// Calls `function` with the thread in this namespace. The sockets, threads and processes that
    /// it creates stay there.
    pub fn run<T>(&self, function: impl FnOnce() -> T) -> Result<T, Error> {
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
