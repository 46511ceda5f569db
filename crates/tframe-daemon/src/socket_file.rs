//! The daemon's socket in the file system.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use tframe::attached::{ControlListener, ControlSocket};

/// Removes the socket when dropped, unless another has replaced it.
pub(crate) struct SocketFile {
    listener: ControlListener,
    path: PathBuf,
    /// The listener keeps it from being reused.
    inode: u64,
}

impl SocketFile {
    /// Replaces the socket of a daemon that has died, and nothing else.
    pub(crate) fn create(path: &Path) -> io::Result<Self> {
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
}

impl Drop for SocketFile {
    fn drop(&mut self) {
        if fs::symlink_metadata(&self.path).is_ok_and(|file| file.ino() == self.inode) {
            // The next daemon replaces a socket that remains.
            _ = fs::remove_file(&self.path);
        }
    }
}
