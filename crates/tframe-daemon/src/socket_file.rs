//! The daemon's socket in the file system.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use tframe::attached::{ControlListener, ControlSocket, get_draining_path};

/// Removes the socket when dropped, unless another has replaced it.
pub(crate) struct SocketFile {
    listener: ControlListener,
    path: PathBuf,
    /// The listener keeps it from being reused.
    inode: u64,
}

/// Removes the socket of a daemon that has died, and fails if anything else is at `path`.
fn remove_stale_socket(path: &Path) -> io::Result<()> {
    if let Ok(metadata) = fs::symlink_metadata(path) {
        if !metadata.file_type().is_socket() {
            return Err(io::Error::other(
                "the path exists and is not a socket; choose another",
            ));
        }
        if !ControlSocket::connect(path)
            .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
        {
            return Err(io::Error::other(
                "another process listens there; stop it or choose another path",
            ));
        }
        fs::remove_file(path)?;
    }
    Ok(())
}

impl SocketFile {
    pub(crate) fn create(path: &Path) -> io::Result<Self> {
        remove_stale_socket(path)?;
        let socket = Self {
            listener: ControlListener::bind(path)?,
            path: path.into(),
            inode: fs::symlink_metadata(path)?.ino(),
        };
        // The permissions of the directory decide who may attach.
        fs::set_permissions(path, Permissions::from_mode(0o666))?;
        Ok(socket)
    }

    pub(crate) fn get_listener(&self) -> &ControlListener {
        &self.listener
    }

    /// Frees the path for a successor. The socket moves to the draining path, unless that is in use.
    pub(crate) fn release_path(&self) {
        if self.is_linked_at(&self.path) {
            let draining_path = get_draining_path(&self.path);
            // After a failure, the drop tries again.
            _ = remove_stale_socket(&draining_path)
                .and_then(|()| fs::rename(&self.path, &draining_path))
                .or_else(|_| fs::remove_file(&self.path));
        }
    }

    fn is_linked_at(&self, path: &Path) -> bool {
        fs::symlink_metadata(path).is_ok_and(|file| file.ino() == self.inode)
    }
}

impl Drop for SocketFile {
    fn drop(&mut self) {
        for path in [&self.path, &get_draining_path(&self.path)] {
            if self.is_linked_at(path) {
                // The next daemon replaces a socket that remains.
                _ = fs::remove_file(path);
            }
        }
    }
}
