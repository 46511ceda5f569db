//! A sending packet socket, and the limit of its bytes in the interfaces' queues.
//!
//! All routes share the socket, and in the daemon all clients of a worker do. If its buffer were the
//! limit, one slow queue would stop them all. So the buffer is large, and [`QueueLimit`] counts only the
//! bytes that leave promptly. The others are bounded by their flows' windows and their queueing discipline.
//!
//! In a user namespace, `net.core.wmem_max` limits a buffer. Further sockets then make up the size.
//! They are opened on demand, or taken from [`SpareSockets`].

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::{Arc, Mutex};

use socket2::{Domain, Socket};
use tframe_proto::Nanos;

use crate::error::{Context, Error};
use crate::sys;

/// Limit of the bytes in the interfaces' queues. At the limit the device has no capacity.
const QUEUE_BYTES: usize = 2 << 20;
/// The longest wait at that limit. A link of 1 Gb/s sends a batch in a third of this time.
const MAX_WAIT_NS: Nanos = 5_000_000;
/// Limit of the kernel's memory for all queued packets.
const BUFFER_BYTES: usize = 256 << 20;
/// Each socket takes a descriptor, and delays the exit of its process.
const MAX_SOCKETS: usize = 64;
/// About what the kernel charges for a packet in addition to its length.
pub(super) const PACKET_OVERHEAD_BYTES: usize = 1024;

#[derive(Default)]
struct QueueLimit {
    /// Queued bytes that have outlasted a wait.
    stalled_bytes: usize,
    wait_start: Option<Nanos>,
}

impl QueueLimit {
    /// Returns how many bytes may be added to `queued_bytes`.
    fn compute_credit(&mut self, now: Nanos, queued_bytes: usize) -> usize {
        self.stalled_bytes = self.stalled_bytes.min(queued_bytes);
        if queued_bytes - self.stalled_bytes >= QUEUE_BYTES {
            if now - *self.wait_start.get_or_insert(now) < MAX_WAIT_NS {
                return 0;
            }
            self.stalled_bytes = queued_bytes;
        }
        self.wait_start = None;
        QUEUE_BYTES - (queued_bytes - self.stalled_bytes)
    }
}

pub(super) struct SendSocket {
    sockets: Vec<Socket>,
    /// The socket that took the last batch.
    current_index: usize,
    max_socket_count: usize,
    spare_sockets: Arc<SpareSockets>,
    priority: u32,
    limit: QueueLimit,
    /// What may be sent before the queued bytes are read again.
    credit_bytes: usize,
}

fn open_socket() -> Result<Socket, Error> {
    let socket = sys::open_raw_socket(Domain::PACKET, 0)?;
    sys::set_option(&socket, libc::SOL_PACKET, libc::PACKET_VNET_HDR, 1)
        .and_then(|()| sys::set_send_buffer(&socket, BUFFER_BYTES))
        .context("set up a sending packet socket")?;
    Ok(socket)
}

fn set_priority(socket: &Socket, priority: u32) -> io::Result<()> {
    sys::set_option(socket, libc::SOL_SOCKET, libc::SO_PRIORITY, priority)
}

/// Returns how many sockets like `socket` make up `BUFFER_BYTES`.
fn compute_socket_count(socket: &Socket) -> Result<usize, Error> {
    let buffer_bytes = (socket.send_buffer_size()).context("read the size of a send buffer")?;
    Ok(BUFFER_BYTES.div_ceil(buffer_bytes).min(MAX_SOCKETS))
}

/// The sockets that a group's devices share out after the process has lost `CAP_NET_RAW`.
#[derive(Default)]
pub(super) struct SpareSockets(Mutex<Vec<Socket>>);

impl SpareSockets {
    /// Opens none unless the process will drop its capabilities, and the size of a buffer is limited.
    pub(super) fn open() -> Result<Self, Error> {
        if !crate::thread::is_capability_drop_announced() {
            return Ok(Self::default());
        }
        // Unlike that of a packet socket, closing this one waits for no grace period.
        let sample = UnixDatagram::unbound().context("open a socket")?;
        let sample = Socket::from(OwnedFd::from(sample));
        sys::set_send_buffer(&sample, BUFFER_BYTES).context("set the size of a send buffer")?;
        // At the limit of descriptors, the devices' own sockets report the error.
        let sockets = (1..compute_socket_count(&sample)?).map_while(|_| open_socket().ok());
        Ok(Self(Mutex::new(sockets.collect())))
    }

    fn take_socket(&self) -> Option<Socket> {
        self.0.lock().ok()?.pop()
    }
}

impl Drop for SpareSockets {
    /// Each socket waits for a grace period of the kernel, which concurrent threads share.
    fn drop(&mut self) {
        std::thread::scope(|scope| {
            while let Some(socket) = self.take_socket() {
                // After a failure, this thread closes the socket.
                _ = std::thread::Builder::new().spawn_scoped(scope, || drop(socket));
            }
        });
    }
}

fn read_queued_bytes(socket: &Socket) -> io::Result<usize> {
    let mut queued_bytes: libc::c_int = 0;
    // SAFETY: The request, which is also `SIOCOUTQ`, writes one integer.
    sys::check_status(unsafe {
        libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &mut queued_bytes)
    })?;
    Ok(queued_bytes as usize)
}

impl SendSocket {
    pub(super) fn open(priority: u32, spare_sockets: Arc<SpareSockets>) -> Result<Self, Error> {
        let socket = open_socket()?;
        set_priority(&socket, priority).context("set the priority of a packet socket")?;
        Ok(Self {
            max_socket_count: compute_socket_count(&socket)?,
            sockets: vec![socket],
            current_index: 0,
            spare_sockets,
            priority,
            limit: QueueLimit::default(),
            credit_bytes: 0,
        })
    }

    /// Calls `send` with a socket that has room for a batch of `byte_count` bytes, or returns `WouldBlock`.
    pub(super) fn send_batch(
        &mut self,
        byte_count: usize,
        mut send: impl FnMut(&Socket) -> io::Result<usize>,
    ) -> io::Result<usize> {
        if self.credit_bytes == 0 {
            let queued_bytes = self
                .sockets
                .iter()
                .map(read_queued_bytes)
                .sum::<io::Result<_>>()?;
            self.credit_bytes = self.limit.compute_credit(crate::get_time(), queued_bytes);
            if self.credit_bytes == 0 {
                return Err(io::ErrorKind::WouldBlock.into());
            }
        }
        self.credit_bytes = self.credit_bytes.saturating_sub(byte_count);
        for _ in 0..self.sockets.len() {
            match send(&self.sockets[self.current_index]) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.current_index = (self.current_index + 1) % self.sockets.len();
                }
                result => return result,
            }
        }
        send(self.add_socket().ok_or(io::ErrorKind::WouldBlock)?)
    }

    #[cold]
    fn add_socket(&mut self) -> Option<&Socket> {
        if self.sockets.len() == self.max_socket_count {
            return None;
        }
        // A daemon's worker is not in the network namespace of each of its devices.
        let open = || {
            crate::enter_namespace(&self.sockets[0]).ok()?;
            open_socket().ok()
        };
        let socket = self.spare_sockets.take_socket().or_else(|| {
            std::thread::scope(|scope| {
                let thread = std::thread::Builder::new().spawn_scoped(scope, open);
                thread.ok()?.join().ok()?
            })
        });
        let Some(socket) = socket.filter(|socket| set_priority(socket, self.priority).is_ok())
        else {
            self.max_socket_count = self.sockets.len();
            return None;
        };
        self.current_index = self.sockets.len();
        self.sockets.push(socket);
        self.sockets.last()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_that_drains_promptly_stays_at_the_limit() {
        let mut limit = QueueLimit::default();
        for now in (0..10).map(|index| index * MAX_WAIT_NS) {
            assert_eq!(limit.compute_credit(now, QUEUE_BYTES + 100), 0);
            assert_eq!(
                limit.compute_credit(now + MAX_WAIT_NS, QUEUE_BYTES - 100),
                100
            );
        }
    }

    #[test]
    fn stalled_bytes_are_exempt_until_they_leave() {
        let mut limit = QueueLimit::default();
        assert_eq!(limit.compute_credit(0, QUEUE_BYTES), 0);
        assert_eq!(limit.compute_credit(MAX_WAIT_NS - 1, QUEUE_BYTES), 0);
        assert_eq!(limit.compute_credit(MAX_WAIT_NS, QUEUE_BYTES), QUEUE_BYTES);
        assert_eq!(limit.compute_credit(MAX_WAIT_NS, 2 * QUEUE_BYTES), 0);
        assert_eq!(limit.compute_credit(MAX_WAIT_NS, 0), QUEUE_BYTES);
        assert_eq!(limit.compute_credit(MAX_WAIT_NS, QUEUE_BYTES), 0);
    }
}
