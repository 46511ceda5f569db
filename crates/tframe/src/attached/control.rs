//! The Unix socket between a client and the daemon. No call on it waits without a deadline.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
};
use tframe_proto::Nanos;

use crate::interface::{read_address, write_address};
use crate::read_clock;

pub(super) const MAX_MESSAGE_BYTES: usize = 16 << 10;
/// `SCM_MAX_FD`. The receiving thread would close those that do not fit.
const MAX_DESCRIPTORS: usize = 253;
const ACCEPT_BACKLOG: i32 = 1024;
const SOCKET_FLAGS: SocketFlags = SocketFlags::CLOEXEC.union(SocketFlags::NONBLOCK);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct ScopedAddress(
    #[borsh(serialize_with = "write_address", deserialize_with = "read_address")]
    pub(super)  SocketAddr,
);

/// What the daemon sends to an attached client.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum DaemonMessage {
    /// The queues have entries.
    Wake,
    /// Asks for any message, as proof that the client runs.
    Ping,
    /// Asks for [`tframe_io::Ports::connect_stream`].
    Dial {
        stream: u64,
        remote: ScopedAddress,
        local_port: Option<u16>,
        mss_limit: Option<u16>,
    },
    /// The daemon exits soon. The client shuts its engine down, and keeps new sends for the next.
    Drain,
    /// That drain may depend on those sends. The client submits them, and shuts its engine down again.
    ReleaseSends,
}

/// What an attached client sends to the daemon.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum ClientMessage {
    Wake,
    /// Has the socket of a connection from this address.
    Accepted(ScopedAddress),
    /// Has a connecting socket, unless the attempt failed at once. The socket of a new port precedes it.
    Dialled {
        stream: u64,
        is_refused: bool,
    },
    /// Asks for any message, as proof that the engine's thread runs.
    Ping,
    /// A part of the client's credentials, after its request or after a reload.
    Credentials(Vec<u8>),
    /// Why the client's latest credentials are not in use, if they are not.
    ReloadError(Option<String>),
}

fn open_socket() -> io::Result<OwnedFd> {
    Ok(net::socket_with(
        AddressFamily::UNIX,
        SocketType::SEQPACKET,
        SOCKET_FLAGS,
        None,
    )?)
}

/// The daemon's listening socket.
pub struct ControlListener(OwnedFd);

impl ControlListener {
    /// Listens at `path`, which must not exist.
    pub fn bind(path: &Path) -> io::Result<Self> {
        let socket = open_socket()?;
        net::bind(&socket, &SocketAddrUnix::new(path)?)?;
        net::listen(&socket, ACCEPT_BACKLOG)?;
        Ok(Self(socket))
    }

    /// Returns a waiting connection, or `WouldBlock`.
    pub fn accept_client(&self) -> io::Result<ControlSocket> {
        Ok(ControlSocket(net::accept_with(&self.0, SOCKET_FLAGS)?))
    }
}

impl AsFd for ControlListener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Either end of a connection.
pub struct ControlSocket(OwnedFd);

impl ControlSocket {
    /// Connects to the daemon at `path`.
    pub fn connect(path: &Path) -> io::Result<Self> {
        let socket = open_socket()?;
        net::connect(&socket, &SocketAddrUnix::new(path)?)?;
        Ok(Self(socket))
    }

    /// Returns false if the socket's buffer is full.
    pub(super) fn send_message(
        &self,
        message: &impl BorshSerialize,
        descriptors: &[BorrowedFd<'_>],
    ) -> io::Result<bool> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        if !descriptors.is_empty() {
            ancillary.push(SendAncillaryMessage::ScmRights(descriptors));
        }
        let bytes = borsh::to_vec(message)?;
        match net::sendmsg(
            &self.0,
            &[IoSlice::new(&bytes)],
            &mut ancillary,
            SendFlags::NOSIGNAL,
        ) {
            Ok(_) => Ok(true),
            Err(Errno::AGAIN | Errno::TOOMANYREFS) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns a waiting message. At the process's descriptor limit, its descriptors are missing.
    pub(super) fn receive_message<T: BorshDeserialize>(
        &self,
    ) -> io::Result<Option<(T, Vec<OwnedFd>)>> {
        let mut descriptors = Vec::new();
        Ok(self.receive_into(&mut descriptors)?.zip(Some(descriptors)))
    }

    /// Like [`receive_message`](Self::receive_message), and closes no descriptor after an error.
    pub(super) fn receive_into<T: BorshDeserialize>(
        &self,
        descriptors: &mut Vec<OwnedFd>,
    ) -> io::Result<Option<T>> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let mut buffer = [0; MAX_MESSAGE_BYTES];
        let slices = &mut [IoSliceMut::new(&mut buffer)];
        let length = match net::recvmsg(&self.0, slices, &mut ancillary, RecvFlags::CMSG_CLOEXEC) {
            Err(Errno::AGAIN) => return Ok(None),
            result => result?.bytes,
        };
        for message in ancillary.drain() {
            if let RecvAncillaryMessage::ScmRights(received) = message {
                descriptors.extend(received);
            }
        }
        if length == 0 {
            return Err(ErrorKind::ConnectionReset.into());
        }
        Ok(Some(borsh::from_slice(&buffer[..length])?))
    }

    pub(super) fn send_until(
        &self,
        deadline: Nanos,
        message: &impl BorshSerialize,
        descriptors: &[BorrowedFd<'_>],
    ) -> io::Result<()> {
        while !self.send_message(message, descriptors)? {
            self.wait_until(deadline, PollFlags::OUT)?;
        }
        Ok(())
    }

    pub(super) fn receive_until<T: BorshDeserialize>(
        &self,
        deadline: Nanos,
    ) -> io::Result<(T, Vec<OwnedFd>)> {
        let mut descriptors = Vec::new();
        Ok((
            self.receive_into_until(deadline, &mut descriptors)?,
            descriptors,
        ))
    }

    /// Like [`receive_until`](Self::receive_until), and closes no descriptor after an error.
    pub(super) fn receive_into_until<T: BorshDeserialize>(
        &self,
        deadline: Nanos,
        descriptors: &mut Vec<OwnedFd>,
    ) -> io::Result<T> {
        loop {
            match self.receive_into(descriptors)? {
                Some(message) => return Ok(message),
                None => self.wait_until(deadline, PollFlags::IN)?,
            }
        }
    }

    fn wait_until(&self, deadline: Nanos, flags: PollFlags) -> io::Result<()> {
        let timeout_ns = deadline
            .checked_sub(read_clock())
            .ok_or(ErrorKind::TimedOut)?;
        let timeout = Timespec::try_from(Duration::from_nanos(timeout_ns)).ok();
        // After EINTR the caller tries and waits again.
        _ = rustix::event::poll(&mut [PollFd::new(self, flags)], timeout.as_ref());
        Ok(())
    }
}

impl AsFd for ControlSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
