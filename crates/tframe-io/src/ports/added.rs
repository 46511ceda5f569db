//! The dial ports that an endpoint opens after its bind.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{MutexGuard, PoisonError};

use socket2::Socket;

use super::{MAX_DIAL_PORTS, Ports, bind_dial_socket};
use crate::{run_without_linger, stream};

impl Ports {
    pub(super) fn lock_added_listeners(&self) -> MutexGuard<'_, Vec<(u16, Socket)>> {
        (self.added_listeners.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    /// Reserves one more dial port. This needs no capability, so a minimum hop limit hides the framed
    /// packets from its listener, and not a filter.
    pub fn open_dial_port(&self) -> io::Result<u16> {
        let (port, listener) = bind_dial_socket(self.address).map_err(io::Error::other)?;
        stream::ignore_remote_packets(&listener, self.address)?;
        listener.listen(0)?;
        self.add_listener(port, listener)
    }

    /// Returns a socket for the daemon's [`adopt_dial_port`](Self::adopt_dial_port).
    pub fn bind_for_daemon(&self) -> io::Result<OwnedFd> {
        let (_, socket) = bind_dial_socket(self.address).map_err(io::Error::other)?;
        Ok(socket.into())
    }

    /// Like [`open_dial_port`](Self::open_dial_port), with a socket of the process that has reserved the ports.
    pub fn adopt_dial_port(&self, socket: OwnedFd) -> io::Result<u16> {
        let socket = Socket::from(socket);
        // It closes a socket that it refuses.
        run_without_linger(|| self.add_listener(self.listen_on_dial_socket(&socket)?, socket))
    }

    fn add_listener(&self, port: u16, listener: Socket) -> io::Result<u16> {
        let mut listeners = self.lock_added_listeners();
        if self.dial_listeners.len() + listeners.len() >= MAX_DIAL_PORTS {
            return Err(io::Error::other(format!(
                "the endpoint has its limit of {MAX_DIAL_PORTS} dial ports"
            )));
        }
        listeners.push((port, listener));
        self.port_set.insert(port);
        Ok(port)
    }

    /// Releases an added dial port.
    pub fn close_dial_port(&self, port: u16) {
        self.port_set.remove(port);
        self.lock_added_listeners()
            .retain(|&(other, _)| other != port);
    }
}
