//! A daemon for the endpoints of its own process.

use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;

use anyhow::Result;
use rustix::fs::{Mode, OFlags};
use tframe_daemon::Daemon;

/// Its socket is unlinked, so a process that is killed leaves no file.
pub(crate) struct PrivateDaemon {
    _daemon: Daemon,
    socket_file: OwnedFd,
}

impl PrivateDaemon {
    pub fn start(config: &tframe::Config) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("daemon.sock");
        Ok(Self {
            _daemon: Daemon::start(&path, config)?,
            socket_file: rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?,
        })
    }

    pub fn get_socket_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.socket_file.as_raw_fd()).into()
    }
}
