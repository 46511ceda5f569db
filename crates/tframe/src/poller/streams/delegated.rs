//! The streams of an engine in the daemon. The application accepts and opens them, so the policy of its
//! own process and namespace applies.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;

use rustc_hash::FxHashMap;
use rustix::event::epoll;
use tframe_proto::{Engine, Nanos, StreamId};

use super::Streams;

/// A socket that the application must open.
#[derive(Clone, Copy)]
pub(crate) enum SocketRequest {
    /// The arguments of [`Streams::connect`] that the daemon's interface carries.
    Dial(StreamId, SocketAddr, Option<u16>),
    /// See [`tframe_proto::Action::OpenPort`].
    Port,
}

#[derive(Default)]
pub(super) struct DelegatedDials {
    unsent: VecDeque<SocketRequest>,
    /// The remote address of each dial whose socket the engine waits for.
    pending: FxHashMap<StreamId, SocketAddr>,
}

impl DelegatedDials {
    pub(super) fn request_dial(
        &mut self,
        id: StreamId,
        remote: SocketAddr,
        local_port: Option<u16>,
    ) {
        self.pending.insert(id, remote);
        self.unsent
            .push_back(SocketRequest::Dial(id, remote, local_port));
    }

    pub(super) fn cancel_dial(&mut self, id: StreamId) {
        if self.pending.remove(&id).is_some() {
            self.unsent.retain(
                |request| !matches!(request, SocketRequest::Dial(other, ..) if *other == id),
            );
        }
    }
}

impl Streams {
    /// Leaves accepting and connecting to the application.
    pub(crate) fn delegate_sockets(&mut self) -> io::Result<()> {
        self.delegated = Some(DelegatedDials::default());
        Ok(epoll::delete(&self.epoll, &*self.ports)?)
    }

    pub(crate) fn is_delegated(&self) -> bool {
        self.delegated.is_some()
    }

    pub(crate) fn request_port(&mut self) {
        self.get_socket_requests().push_back(SocketRequest::Port);
    }

    /// Returns the sockets that the application has not been asked for.
    pub(crate) fn get_socket_requests(&mut self) -> &mut VecDeque<SocketRequest> {
        &mut self.delegated.get_or_insert_default().unsent
    }

    pub(crate) fn add_accepted(
        &mut self,
        now: Nanos,
        engine: &mut Engine,
        socket: OwnedFd,
        remote: SocketAddr,
    ) -> io::Result<()> {
        let socket = self.ports.adopt_stream(socket)?;
        // A connection that has been reset has no peer.
        if socket.peer_addr().is_ok_and(|actual| actual == remote)
            && let Ok(parameters) = self.ports.prepare_stream(&socket, remote)
            && parameters.local_port == self.ports.get_address().port()
            && let Some(id) = engine.accept_stream(now, remote, parameters)
        {
            self.insert_socket(now, engine, id, socket, None);
        }
        Ok(())
    }

    pub(crate) fn add_dialled(
        &mut self,
        now: Nanos,
        engine: &mut Engine,
        id: StreamId,
        socket: Option<OwnedFd>,
        is_refused: bool,
    ) -> io::Result<()> {
        let remote = self.delegated.get_or_insert_default().pending.remove(&id);
        match (
            socket
                .map(|socket| self.ports.adopt_stream(socket))
                .transpose()?,
            remote,
        ) {
            (Some(socket), Some(_)) => self.insert_socket(now, engine, id, socket, remote),
            (Some(socket), None) => tframe_io::close_stream(socket, tframe_proto::CloseMode::Reset),
            (None, Some(_)) => engine.handle_stream_closed(now, id, is_refused),
            (None, None) => {}
        }
        Ok(())
    }
}
