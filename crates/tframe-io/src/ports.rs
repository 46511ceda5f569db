//! The kernel sockets that hold an endpoint's ports, and fallback streams.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, Type};

use crate::error::{Context, Error};
use crate::{filter, sys};

const MAX_DIAL_PORTS: usize = 64;
/// A killed process holds its port until the kernel has closed its packet sockets, which takes
/// about 0.1 s per engine.
const BIND_TIMEOUT: Duration = Duration::from_secs(1);
const ACCEPT_BACKLOG: i32 = 4096;
/// Unsent bytes in a stream's socket, behind which a later short message waits.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// The largest window field that does not look like a tag.
const MAX_RAW_WINDOW: usize = 32_767;
const MAX_RECEIVE_BUFFER_BYTES: usize = 8 << 20;
const SO_BUF_LOCK: libc::c_int = 72;

/// An endpoint's exclusive hold on its port and its dial ports.
///
/// A kernel listener holds each port. Socket filters hide framed packets from the listeners, so
/// the kernel sends no RST for them. The descriptor is readable when a connection is waiting.
#[derive(Debug)]
pub struct Ports {
    address: SocketAddr,
    listener: Socket,
    dial_listeners: Vec<(u16, Socket)>,
    /// Whether the kernel accepted the filters, for which recent versions require `CAP_NET_ADMIN`.
    pub(crate) is_filtered: bool,
}

impl Ports {
    /// Binds `address`, where port 0 selects a free port, and `dial_port_count` ephemeral ports.
    /// A TCP-only endpoint needs no dial ports. This needs no privileges.
    ///
    /// A port that is in use is retried for one second, in case its process is exiting.
    pub fn reserve(address: SocketAddr, dial_port_count: usize) -> Result<Self, Error> {
        if address.ip().is_unspecified() || address.ip().is_multicast() {
            return Err(Error::AddressNotUnicast(address.ip()));
        }
        if dial_port_count > MAX_DIAL_PORTS {
            return Err(Error::InvalidParameter(format!(
                "dial_port_count is {dial_port_count}; use at most {MAX_DIAL_PORTS}"
            )));
        }
        let (port, listener) = bind_socket(address)?;
        let is_filtered = match listener.attach_filter(&filter::build_listener_filter()) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => false,
            result => result
                .map(|()| true)
                .context("attach the listener's filter")?,
        };
        describe_failure(listener.listen(ACCEPT_BACKLOG), address)?;
        let dial_listeners = (0..dial_port_count)
            .map(|_| {
                let (port, listener) = bind_socket(replace_port(address, 0))?;
                if is_filtered {
                    listener
                        .attach_filter(&filter::build_dial_filter())
                        .and_then(|()| listener.listen(0))
                        .context("listen on a dial port")?;
                }
                // Set after the bind, which must not select a port that another socket shares.
                listener.set_reuse_port(true).context("share a dial port")?;
                Ok((port, listener))
            })
            .collect::<Result<_, Error>>()?;
        Ok(Self {
            address: replace_port(address, port),
            listener,
            dial_listeners,
            is_filtered,
        })
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the source ports for outgoing flows.
    pub fn get_dial_ports(&self) -> Vec<u16> {
        self.dial_listeners.iter().map(|&(port, _)| port).collect()
    }

    /// Returns the bound port and the dial ports.
    pub(crate) fn list_ports(&self) -> Vec<u16> {
        [vec![self.address.port()], self.get_dial_ports()].concat()
    }

    /// Returns a waiting connection as a configured, non-blocking stream.
    pub fn accept_stream(&self) -> io::Result<Option<(TcpStream, SocketAddr)>> {
        let (socket, remote) = loop {
            match self
                .listener
                .accept4(libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC)
            {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                result => break result?,
            }
        };
        if self.is_filtered {
            socket.detach_filter()?;
        }
        let stream = socket.into();
        limit_stream_window(&stream)?;
        Ok(Some((
            stream,
            remote.as_socket().ok_or(ErrorKind::InvalidData)?,
        )))
    }

    /// Starts a non-blocking connection from the dial port `local_port`, or from any port if that
    /// one cannot be used. A later failure is the error of the stream's first read.
    /// Call [`limit_stream_window`] when the first bytes arrive.
    pub fn connect_stream(
        &self,
        remote: SocketAddr,
        local_port: Option<u16>,
    ) -> io::Result<TcpStream> {
        match local_port {
            Some(port) => self
                .connect_from(port, remote)
                .or_else(|_| self.connect_from(0, remote)),
            None => self.connect_from(0, remote),
        }
    }

    fn connect_from(&self, port: u16, remote: SocketAddr) -> io::Result<TcpStream> {
        let socket = open_stream_socket(self.address)?;
        socket.set_reuse_port(port != 0)?;
        sys::set_option(&socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)?;
        socket.bind(&replace_port(self.address, port).into())?;
        match socket.connect(&remote.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        let stream = socket.into();
        limit_stream_window(&stream)?;
        Ok(stream)
    }
}

impl AsFd for Ports {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.listener.as_fd()
    }
}

/// Keeps the window field of a stream below 32768, so that a middlebox that drops tagged
/// segments passes the stream.
///
/// [`Ports::connect_stream`] assumes that the peer accepts the offered window scale. Calling this
/// after the handshake corrects the limit if it did not.
pub fn limit_stream_window(stream: &TcpStream) -> io::Result<()> {
    // SAFETY: Every bit pattern is a valid byte array.
    let info: [u8; 8] = unsafe { sys::get_option(stream, libc::IPPROTO_TCP, libc::TCP_INFO)? };
    // The bit field `tcpi_rcv_wscale`.
    let scale = if cfg!(target_endian = "little") {
        info[6] >> 4
    } else {
        info[6] & 0xf
    };
    let window = (MAX_RAW_WINDOW << scale).min(MAX_RECEIVE_BUFFER_BYTES);
    // Buffer autotuning would overwrite the clamp. A fixed buffer turns it off.
    sys::set_receive_buffer(stream, window)?;
    sys::set_option(
        stream,
        libc::IPPROTO_TCP,
        libc::TCP_WINDOW_CLAMP,
        window as libc::c_int,
    )
}

/// Closes a stream with RST and discards its unsent bytes.
pub fn reset_stream(stream: TcpStream) {
    // This cannot fail on a TCP socket.
    let _ = SockRef::from(&stream).set_linger(Some(Duration::ZERO));
}

fn replace_port(mut address: SocketAddr, port: u16) -> SocketAddr {
    address.set_port(port);
    address
}

/// Opens a socket with the options of a fallback stream. Accepted sockets inherit them.
fn open_stream_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(
        Domain::for_address(address),
        Type::STREAM.nonblocking(),
        None,
    )?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    // The first window is small in case the scale is refused. Unlocking the buffer makes the
    // kernel offer its usual scale regardless.
    sys::set_receive_buffer(&socket, MAX_RAW_WINDOW)?;
    sys::set_option(&socket, libc::SOL_SOCKET, SO_BUF_LOCK, 0)?;
    Ok(socket)
}

fn bind_socket(address: SocketAddr) -> Result<(u16, Socket), Error> {
    let bind = || {
        let socket = open_stream_socket(address)?;
        // Connections of a previous process must not delay a restart. A listener still conflicts.
        // An ephemeral port must not be one that such connections use.
        socket.set_reuse_address(address.port() != 0)?;
        sys::retry_on_error(ErrorKind::AddrInUse, BIND_TIMEOUT, || {
            socket.bind(&address.into())
        })?;
        socket.set_reuse_address(true)?;
        let bound = socket
            .local_addr()?
            .as_socket()
            .ok_or(ErrorKind::InvalidData)?;
        Ok((bound.port(), socket))
    };
    describe_failure(bind(), address)
}

fn describe_failure<T>(result: io::Result<T>, address: SocketAddr) -> Result<T, Error> {
    match result.as_ref().map_err(io::Error::kind) {
        Err(ErrorKind::AddrInUse) if address.port() != 0 => Err(Error::PortInUse(address)),
        Err(ErrorKind::AddrNotAvailable) => Err(Error::AddressNotLocal(address.ip())),
        Err(ErrorKind::PermissionDenied) => Err(Error::PrivilegedPort(address)),
        _ => result.context(format!("listen on {address}")),
    }
}
