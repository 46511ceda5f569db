//! The streams of an engine in the daemon. The application accepts and opens them, so the policy of its
//! own process and namespace applies.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;

use rustc_hash::FxHashMap;
use rustix::event::epoll;
use tframe_proto::{Engine, Nanos, StreamId};

use super::{Dial, Streams};

/// A stream, and the arguments of `Ports::connect_stream`.
type DialRequest = (StreamId, SocketAddr, Option<u16>, Option<u16>);

#[derive(Default)]
pub(super) struct DelegatedDials {
    unsent: VecDeque<DialRequest>,
    /// Each dial whose socket the engine waits for.
    pending: FxHashMap<StreamId, Dial>,
}

impl DelegatedDials {
    pub(super) fn request_dial(
        &mut self,
        id: StreamId,
        dial: Dial,
        local_port: Option<u16>,
        mss_limit: Option<u16>,
    ) {
        self.unsent.push_back((id, dial.0, local_port, mss_limit));
        self.pending.insert(id, dial);
    }

    pub(super) fn cancel_dial(&mut self, id: StreamId) {
        if self.pending.remove(&id).is_some() {
            self.unsent.retain(|request| request.0 != id);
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

    /// Returns the dials that the application has not been asked for.
    pub(crate) fn get_dial_requests(&mut self) -> &mut VecDeque<DialRequest> {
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

    /// `sockets` are the connecting one, and that of its port if the port is new.
    pub(crate) fn add_dialled(
        &mut self,
        now: Nanos,
        engine: &mut Engine,
        id: StreamId,
        sockets: [Option<OwnedFd>; 2],
        is_refused: bool,
    ) -> io::Result<()> {
        let dial = self.delegated.get_or_insert_default().pending.remove(&id);
        let [socket, port_socket] = sockets.map(|socket| {
            socket
                .map(|socket| self.ports.adopt_stream(socket))
                .transpose()
        });
        let (socket, port_socket) = (socket?, port_socket?);
        match (socket, dial) {
            (Some(socket), Some(dial)) => {
                let dial = self.replace_dial_port(dial, port_socket);
                self.insert_socket(now, engine, id, socket, Some(dial))
            }
            (Some(socket), None) => tframe_io::close_stream(socket, tframe_proto::CloseMode::Reset),
            (None, Some(_)) => engine.handle_stream_closed(now, id, is_refused),
            (None, None) => {}
        }
        Ok(())
    }
}
