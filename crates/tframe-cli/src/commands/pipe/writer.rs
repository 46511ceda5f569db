//! Non-blocking writes to an inherited descriptor.
//!
//! `O_NONBLOCK` belongs to the open file description, which other processes share: setting it would
//! fail their writes, and they could clear it at any time.

use std::io::{self, IoSlice, IsTerminal};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, Mode, OFlags, fstat, makedev};
use rustix::io::{Errno, ReadWriteFlags, pwritev2, write};
use rustix::net::{SendFlags, send};

/// `PIPE_BUF`: a writable pipe takes this much without blocking.
const ATOMIC_WRITE_BYTES: usize = 4096;
/// A writable terminal has at least this much room, which is the unit of the kernel's buffers.
const TERMINAL_WRITE_BYTES: usize = 256;
/// Makes `pwritev2` use the file's own position.
const CURRENT_OFFSET: u64 = u64::MAX;

enum Method {
    /// A file or device, which does not wait for a reader.
    Plain,
    Socket,
    /// A pipe or terminal, through a non-blocking description of this process.
    Reopened(OwnedFd),
    /// One that cannot be opened again, such as another user's.
    Shared,
}

pub struct NonBlockingWriter {
    descriptor: BorrowedFd<'static>,
    method: Method,
}

impl NonBlockingWriter {
    pub fn open(descriptor: BorrowedFd<'static>) -> io::Result<Self> {
        let status = fstat(descriptor)?;
        let method = match FileType::from_raw_mode(status.st_mode) {
            FileType::Socket => Method::Socket,
            // Opening /dev/ptmx again would create another terminal.
            FileType::CharacterDevice if status.st_rdev == makedev(5, 2) => Method::Shared,
            file_type if file_type == FileType::Fifo || descriptor.is_terminal() => {
                let path = format!("/proc/self/fd/{}", descriptor.as_raw_fd());
                let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
                rustix::fs::open(path, flags, Mode::empty())
                    .map_or(Method::Shared, Method::Reopened)
            }
            _ => Method::Plain,
        };
        Ok(Self { descriptor, method })
    }

    /// Returns how many bytes it wrote, or `AGAIN` if the reader must make room first.
    pub fn write_bytes(&self, bytes: &[u8]) -> rustix::io::Result<usize> {
        match &self.method {
            Method::Plain => write(self.descriptor, bytes),
            Method::Socket => send(self.descriptor, bytes, SendFlags::DONTWAIT),
            Method::Reopened(descriptor) => write(descriptor, bytes),
            Method::Shared => write_shared(self.descriptor, bytes),
        }
    }
}

fn write_shared(descriptor: impl AsFd, bytes: &[u8]) -> rustix::io::Result<usize> {
    let slices = [IoSlice::new(bytes)];
    match pwritev2(&descriptor, &slices, CURRENT_OFFSET, ReadWriteFlags::NOWAIT) {
        // Only anonymous pipes have the flag, from Linux 6.4.
        Err(Errno::OPNOTSUPP) => {}
        result => return result,
    }
    let length = if descriptor.as_fd().is_terminal() {
        // A terminal checks its room again at a line feed, so that is written alone.
        let text = bytes.iter().take_while(|&&byte| byte != b'\n');
        text.take(TERMINAL_WRITE_BYTES).count().max(1)
    } else {
        ATOMIC_WRITE_BYTES
    };
    let watched = &mut [PollFd::new(&descriptor, PollFlags::OUT)];
    match poll(watched, Some(&Timespec::default()))? {
        0 => Err(Errno::AGAIN),
        _ => write(&descriptor, &bytes[..bytes.len().min(length)]),
    }
}

/// Returns whether both descriptors lead to one file, pipe, socket or terminal.
pub fn is_same_file(first: impl AsFd, second: impl AsFd) -> bool {
    matches!(
        (fstat(first), fstat(second)),
        (Ok(first), Ok(second)) if (first.st_dev, first.st_ino) == (second.st_dev, second.st_ino)
    )
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::net::UnixStream;

    use rustix::fs::{CWD, fcntl_getfl, mknodat};

    use super::*;

    #[test]
    fn shared_terminal_fills_without_blocking() {
        use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            for length in [100, 255, 675, 15_000] {
                let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY;
                let controller = openpt(flags).unwrap();
                unlockpt(&controller).unwrap();
                let terminal = ioctl_tiocgptpeer(&controller, flags).unwrap();
                let text = ("x".repeat(length) + "\n").repeat(1_000_000 / length);
                let mut offset = 0;
                let error = loop {
                    match write_shared(&terminal, &text.as_bytes()[offset..]) {
                        Ok(count) => offset += count,
                        Err(error) => break error,
                    }
                };
                assert!(offset > 0 && error == Errno::AGAIN, "{error} at {offset}");
            }
            sender.send(()).unwrap();
        });
        receiver
            .recv_timeout(std::time::Duration::from_secs(30))
            .unwrap();
    }

    #[test]
    fn every_method_fills_a_blocking_descriptor_without_blocking() {
        for is_shared in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("fifo");
            mknodat(CWD, &path, FileType::Fifo, Mode::RWXU, 0).unwrap();
            let fifo = File::options().read(true).write(true).open(path).unwrap();
            let (_reader, pipe) = io::pipe().unwrap();
            let (_peer, socket) = UnixStream::pair().unwrap();
            for descriptor in [OwnedFd::from(fifo), pipe.into(), socket.into()] {
                let descriptor: &'static OwnedFd = Box::leak(descriptor.into());
                let mut writer = NonBlockingWriter::open(descriptor.as_fd()).unwrap();
                if is_shared && matches!(writer.method, Method::Reopened(_)) {
                    writer.method = Method::Shared;
                }
                let mut results = std::iter::repeat_with(|| writer.write_bytes(&[0; 50_000]));
                assert!(results.next().unwrap().unwrap() > 0);
                assert_eq!(results.find_map(Result::err), Some(Errno::AGAIN));
                assert!(!fcntl_getfl(descriptor).unwrap().contains(OFlags::NONBLOCK));
            }
        }
    }
}
