//! The ports that an endpoint adds to its reserved ones, for dials that need a new 4-tuple.
//!
//! The kernel selects each port. Dials to different addresses share the newest, so an outage of many
//! peers takes few. The devices follow a port only once a dial from it is answered, because changing
//! their filters takes about 0.2 ms per engine. See `journal/dial-ports.md`.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, MutexGuard, PoisonError};

use rustc_hash::FxHashSet;
use socket2::SockRef;

use super::Ports;
use crate::{Device, KernelStream, filter, stream};

/// The limit on open ports. Each takes a descriptor, and a comparison in the packet sockets' filter.
const MAX_OPEN_PORTS: usize = 64;

/// A hold on an added port. The port is not released while a clone exists.
#[derive(Clone)]
pub struct AddedPort {
    port: u16,
    socket: Arc<KernelStream>,
}

impl AddedPort {
    /// Returns the port's number.
    pub fn get_number(&self) -> u16 {
        self.port
    }

    fn is_shared(&self) -> bool {
        Arc::strong_count(&self.socket) > 1
    }
}

#[derive(Default)]
pub(super) struct AddedPorts {
    /// The ports that listen, and whose packets the devices receive.
    open: Vec<AddedPort>,
    /// The ports that are only bound.
    unanswered: Vec<AddedPort>,
    /// The port that was added last, and the addresses that it has dialled.
    newest: (u16, FxHashSet<SocketAddr>),
}

impl AddedPorts {
    fn find_port(&self, port: u16) -> Option<AddedPort> {
        let mut ports = self.open.iter().chain(&self.unanswered);
        ports.find(|added| added.port == port).cloned()
    }

    pub(super) fn list_listeners(&self) -> impl Iterator<Item = (u16, SockRef<'_>)> {
        (self.open.iter()).map(|added| (added.port, SockRef::from(&*added.socket)))
    }
}

impl Ports {
    pub(super) fn lock_added_ports(&self) -> MutexGuard<'_, AddedPorts> {
        self.added.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the source port of a dial to `remote` that may become a flow, and a hold on it unless it is
    /// reserved. That is `requested` if the endpoint still has it, or else one that has not dialled
    /// `remote`. It is 0 if the dial needs a new port.
    pub fn select_dial_port(
        &self,
        remote: SocketAddr,
        requested: Option<u16>,
    ) -> (u16, Option<AddedPort>) {
        if let Some(port) = requested.filter(|&port| self.is_reserved(port)) {
            return (port, None);
        }
        let mut added = self.lock_added_ports();
        let hold = (requested.and_then(|port| added.find_port(port))).or_else(|| {
            (added.find_port(added.newest.0)).filter(|_| added.newest.1.insert(remote))
        });
        (hold.as_ref().map_or(0, AddedPort::get_number), hold)
    }

    /// Takes the `socket` that holds the new port of a dial to `remote`.
    pub fn add_port(&self, socket: KernelStream, remote: SocketAddr) -> io::Result<AddedPort> {
        let hold = AddedPort {
            port: socket.local_addr()?.port(),
            socket: socket.into(),
        };
        let mut added = self.lock_added_ports();
        added.unanswered.retain(AddedPort::is_shared);
        if hold.port == 0 || self.is_reserved(hold.port) || added.find_port(hold.port).is_some() {
            return Err(io::Error::other(format!("port {} is not new", hold.port)));
        }
        added.unanswered.push(hold.clone());
        added.newest = (hold.port, FxHashSet::from_iter([remote]));
        Ok(hold)
    }

    /// Lets a flow continue a connection from `port`, which is reserved or added. If that changes the ports
    /// of `device`, the added ones without a hold are released unless `is_in_use` accepts them.
    pub fn open_port(
        &self,
        port: u16,
        device: &mut dyn Device,
        is_in_use: impl Fn(u16) -> bool,
    ) -> io::Result<()> {
        if self.is_reserved(port) {
            return Ok(());
        }
        let mut added = self.lock_added_ports();
        if added.open.iter().any(|other| other.port == port) {
            return Ok(());
        }
        let hold = added.find_port(port).ok_or(io::ErrorKind::NotFound)?;
        // A dial keeps its hold until its flow exists, so the hold must be tested first.
        let unused =
            (added.open.iter()).filter(|other| !other.is_shared() && !is_in_use(other.port));
        let removed = Vec::from_iter(unused.map(AddedPort::get_number));
        if added.open.len() - removed.len() >= MAX_OPEN_PORTS {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        // The listener keeps the kernel from resetting the flow. The filter may need a capability.
        let listener = SockRef::from(&*hold.socket);
        (listener.attach_filter(&filter::build_dial_filter()))
            .or_else(|_| stream::ignore_remote_packets(&*listener, self.address))?;
        listener.listen(0)?;
        device.update_ports(port, &removed)?;
        self.port_set.insert(port);
        removed.iter().for_each(|&port| self.port_set.remove(port));
        added.open.retain(|other| !removed.contains(&other.port));
        added.unanswered.retain(|other| other.port != port);
        added.open.push(hold);
        Ok(())
    }
}
