//! Ports that an application reserves and the daemon uses. The sockets are the proof of ownership.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use socket2::{Protocol, SockRef, Socket, Type};

use super::{
    ACCEPT_BACKLOG, AddressWatch, BIND_TIMEOUT, MAX_DIAL_PORTS, PolicyRoutes, Ports, RawSockets,
    SequenceReader, bind_dial_sockets, bind_socket, describe_failure, grow_descriptor_table,
    listen_on_dial_port, replace_port,
};
use crate::error::Error;
use crate::interface::{get_bound_interface, get_process_vrf};
use crate::ipsec::IpsecPolicies;
use crate::{KernelStream, filter, sys};

const SO_NETNS_COOKIE: libc::c_int = 71;

/// Returns the process and the user at the other end of a Unix socket. The process is 0 if it is outside
/// this PID namespace.
pub fn get_peer_credentials(socket: impl AsFd) -> io::Result<(i32, u32)> {
    // SAFETY: `ucred` consists of integers.
    let credentials: libc::ucred =
        unsafe { sys::get_option(socket, libc::SOL_SOCKET, libc::SO_PEERCRED)? };
    Ok((credentials.pid, credentials.uid))
}

pub(crate) fn get_namespace(socket: impl AsFd) -> io::Result<u64> {
    // SAFETY: The option is an integer.
    unsafe { sys::get_option(socket, libc::SOL_SOCKET, SO_NETNS_COOKIE) }
}

/// Returns the local address of a TCP socket.
fn get_tcp_address(socket: &Socket) -> io::Result<SocketAddr> {
    let is_tcp = socket.r#type()? == Type::STREAM && socket.protocol()? == Some(Protocol::TCP);
    let address = socket.local_addr()?.as_socket().filter(|_| is_tcp);
    address.ok_or_else(|| io::Error::other("a descriptor is not a TCP socket"))
}

impl Ports {
    fn new_unfiltered(address: SocketAddr, listener: Socket) -> Self {
        Self {
            address,
            listener,
            dial_listeners: Vec::new(),
            added: Mutex::default(),
            port_set: [].into_iter().collect(),
            is_filtered: false,
            raw_sockets: None,
            policy_routes: None,
            ipsec_policies: None,
            address_watch: None,
            sequence_reader: None,
            duplicates: OnceLock::new(),
        }
    }

    /// Like [`reserve`](Self::reserve), and leaves what needs privileges to [`adopt`](Self::adopt).
    pub fn reserve_for_daemon(address: SocketAddr, dial_port_count: usize) -> Result<Self, Error> {
        Self::reserve_for_daemon_within(address, dial_port_count, BIND_TIMEOUT)
    }

    /// The same, with the `timeout` of the wait for a port in use.
    pub fn reserve_for_daemon_within(
        address: SocketAddr,
        dial_port_count: usize,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let (port, listener) = bind_socket(address, timeout)?;
        grow_descriptor_table(&listener);
        describe_failure(listener.listen(ACCEPT_BACKLOG), address)?;
        let mut ports = Self::new_unfiltered(replace_port(address, port), listener);
        ports.dial_listeners = bind_dial_sockets(address, dial_port_count)?;
        Ok(ports)
    }

    /// Returns the sockets of the bound port and of the dial ports.
    pub fn list_sockets(&self) -> Vec<BorrowedFd<'_>> {
        let dial_sockets = self.dial_listeners.iter().map(|(_, socket)| socket.as_fd());
        [self.listener.as_fd()]
            .into_iter()
            .chain(dial_sockets)
            .collect()
    }

    /// Takes another process's [`list_sockets`](Self::list_sockets). The result has dial ports only if
    /// this process `can_frame` and they are in its network namespace and VRF.
    pub fn adopt(sockets: Vec<OwnedFd>, can_frame: bool) -> io::Result<Self> {
        let mut sockets = sockets.into_iter().map(Socket::from);
        let listener = sockets
            .next()
            .ok_or_else(|| io::Error::other("the request has no socket"))?;
        let (address, namespace) = (get_tcp_address(&listener)?, get_namespace(&listener)?);
        if !listener.is_listener()? || address.ip().is_unspecified() {
            return Err(io::Error::other(format!(
                "the socket at {address} does not listen on one address"
            )));
        }
        if sockets.len() > MAX_DIAL_PORTS {
            return Err(io::Error::other(format!(
                "the request has {} dial sockets, and the limit is {MAX_DIAL_PORTS}",
                sockets.len()
            )));
        }
        // A link-local address binds the socket to its interface instead.
        let has_same_vrf = get_bound_interface(&listener)? == get_process_vrf()?
            || matches!(address, SocketAddr::V6(address) if address.scope_id() != 0);
        let mut ports = Self::new_unfiltered(address, listener);
        if !can_frame
            || !has_same_vrf
            || sockets.len() == 0
            || namespace != get_namespace(UnixDatagram::unbound()?)?
        {
            return Ok(ports);
        }
        for socket in sockets {
            let bound = get_tcp_address(&socket)?;
            if bound.ip() != address.ip()
                || bound.port() == 0
                || get_namespace(&socket)? != namespace
            {
                return Err(io::Error::other(format!(
                    "the dial socket at {bound} does not belong to {address}"
                )));
            }
            listen_on_dial_port(&socket)?;
            ports.dial_listeners.push((bound.port(), socket));
        }
        ports
            .listener
            .attach_filter(&filter::build_listener_filter())?;
        ports.is_filtered = true;
        ports.raw_sockets = RawSockets::open(address, &ports.listener);
        ports.policy_routes = Some(PolicyRoutes::open(address)?);
        ports.ipsec_policies = IpsecPolicies::open(true)?;
        ports.address_watch = Some(AddressWatch::open(address)?);
        Ok(ports)
    }

    /// Sets the source of the sequence numbers for [`abandon_connect`](Self::abandon_connect).
    pub fn set_sequence_reader(&mut self, reader: Option<Arc<SequenceReader>>) {
        self.sequence_reader = reader;
    }

    /// Fails if an adopted socket no longer holds its port. The other process can shut a listener down,
    /// and one that the kernel bound to an ephemeral port can then listen on another.
    pub fn check_listeners(&self) -> io::Result<()> {
        let added = self.lock_added_ports();
        let reserved = (self.dial_listeners.iter()).map(|(port, socket)| (*port, socket.into()));
        let bound = (self.address.port(), SockRef::from(&self.listener));
        for (port, socket) in reserved.chain([bound]).chain(added.list_listeners()) {
            let address = replace_port(self.address, port);
            if !socket.is_listener()? || socket.local_addr()?.as_socket() != Some(address) {
                return Err(io::Error::other(format!(
                    "its socket no longer listens on {address}"
                )));
            }
        }
        Ok(())
    }

    /// Gives the dial ports to the owner of `stream`. `SO_REUSEPORT` shares a port only within one user,
    /// and the process may have called `setuid`.
    fn follow_owner(&self, stream: &Socket) -> io::Result<()> {
        let user_id = rustix::fs::fstat(stream)?.st_uid;
        for (_, listener) in &self.dial_listeners {
            if rustix::fs::fstat(listener)?.st_uid == user_id {
                break;
            }
            std::os::unix::fs::fchown(listener, Some(user_id), None)?;
        }
        Ok(())
    }

    /// Takes a stream that the other process has accepted or opened, or the socket of its new port.
    pub fn adopt_stream(&self, socket: OwnedFd) -> io::Result<KernelStream> {
        let stream = KernelStream::from_shared(socket);
        let socket = SockRef::from(&stream);
        let local = get_tcp_address(&socket)?;
        if local.ip() != self.address.ip()
            || get_namespace(&stream)? != get_namespace(&self.listener)?
        {
            return Err(io::Error::other(format!(
                "the stream at {local} does not belong to {}",
                self.address
            )));
        }
        // After a failure, the process's dials use added ports.
        let _ = self.follow_owner(&socket);
        // Only an accepted stream has a filter, which is the listener's.
        let _ = socket.detach_filter();
        Ok(stream)
    }
}
