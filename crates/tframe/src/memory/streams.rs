//! The byte streams on which the endpoints of a memory network open their flows.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use parking_lot::Mutex;
use tframe_proto::{Action, CloseMode, Engine, Nanos, StreamId, TcpParameters};

use super::{MemoryDevice, SharedQueue};

/// One direction of a connection.
struct Pipe {
    bytes: Vec<u8>,
    is_closed: bool,
    /// Set once bytes were lost to a disconnection. Nothing more arrives.
    is_broken: bool,
    reader: SharedQueue,
}

/// One end of a connection. Dropping it closes the connection.
pub(super) struct MemoryStream {
    input: Arc<Mutex<Pipe>>,
    output: Arc<Mutex<Pipe>>,
    remote: SocketAddr,
}

impl MemoryStream {
    fn update_output(&self, update: impl FnOnce(&mut Pipe)) {
        let mut pipe = self.output.lock();
        if !pipe.is_broken {
            update(&mut pipe);
            pipe.reader.lock().wake_engine();
        }
    }
}

impl Drop for MemoryStream {
    fn drop(&mut self) {
        self.update_output(|pipe| pipe.is_closed = true);
    }
}

impl MemoryDevice {
    fn is_reachable(&self, host: IpAddr) -> bool {
        self.network.routes.read().are_connected(self.source, host)
    }

    /// Gives new connections and their input to `engine`. Returns whether there was any.
    pub(crate) fn serve_streams(&mut self, now: Nanos, engine: &mut Engine) -> bool {
        let arrivals = std::mem::take(&mut self.queue.lock().streams);
        let mut has_input = !arrivals.is_empty();
        for (id, stream) in arrivals {
            let parameters = TcpParameters::new_unrestricted(self.port);
            id.inspect(|&id| engine.handle_stream_writable(now, id));
            if let Some(id) = id.or_else(|| engine.accept_stream(now, stream.remote, parameters)) {
                stream.input.lock().reader = self.queue.clone();
                self.streams.insert(id, stream);
            }
        }
        for id in Vec::from_iter(self.streams.keys().copied()) {
            let Some(stream) = self.streams.get(&id) else {
                continue;
            };
            let mut input = stream.input.lock();
            let (bytes, is_closed) = (std::mem::take(&mut input.bytes), input.is_closed);
            drop(input);
            has_input |= is_closed || !bytes.is_empty();
            if !bytes.is_empty() {
                engine.handle_stream_data(now, id, &bytes);
            } else if is_closed {
                self.streams.remove(&id);
                engine.handle_stream_closed(now, id, false);
            }
            while let Some(action) = engine.poll_action() {
                self.run_action(now, engine, action);
            }
        }
        has_input
    }

    pub(crate) fn write_stream(&self, id: StreamId, bytes: &[u8]) -> usize {
        if let Some(stream) = self.streams.get(&id) {
            let is_lost = !self.is_reachable(stream.remote.ip());
            stream.output.lock().is_broken |= is_lost;
            stream.update_output(|pipe| pipe.bytes.extend_from_slice(bytes));
        }
        bytes.len()
    }

    pub(crate) fn run_action(&mut self, now: Nanos, engine: &mut Engine, action: Action) {
        match action {
            Action::Connect {
                stream,
                remote,
                local_port,
                ..
            } if self.is_reachable(remote.ip()) => {
                let local_port = local_port.filter(|&port| self.has_port(port));
                match local_port.or_else(|| self.add_port(engine)) {
                    Some(port) => self.connect_stream(now, engine, stream, remote, port),
                    None => engine.handle_stream_closed(now, stream, false),
                }
            }
            Action::Close { stream, mode } => {
                if let Some(stream) = self.streams.remove(&stream) {
                    let is_lost =
                        mode == CloseMode::Silent || !self.is_reachable(stream.remote.ip());
                    stream.output.lock().is_broken |= is_lost;
                }
            }
            Action::Transfer { stream: id, engine } => {
                if let Some(stream) = self.streams.remove(&id) {
                    self.engine_queues[engine]
                        .lock()
                        .push_stream(Some(id), stream);
                }
            }
            _ => {}
        }
    }

    /// Returns whether packets to `port` reach this endpoint.
    fn has_port(&self, port: u16) -> bool {
        let routes = self.network.routes.read();
        (routes.queues.get(&SocketAddr::new(self.source, port)))
            .is_some_and(|queue| self.engine_queues.iter().any(|own| Arc::ptr_eq(own, queue)))
    }

    /// Returns a new source port, and releases the earlier ones that `engine` does not use.
    fn add_port(&mut self, engine: &Engine) -> Option<u16> {
        let mut routes = self.network.routes.write();
        let added = routes.reserve((self.source, 0).into(), &self.queue).ok()?;
        for unused in
            (self.added_addresses).extract_if(.., |other| !engine.is_port_in_use(other.port()))
        {
            routes.queues.remove(&unused);
        }
        self.added_addresses.push(added);
        Some(added.port())
    }

    fn connect_stream(
        &mut self,
        now: Nanos,
        engine: &mut Engine,
        id: StreamId,
        remote: SocketAddr,
        local_port: u16,
    ) {
        let Some(listener) = self.network.routes.read().queues.get(&remote).cloned() else {
            return engine.handle_stream_closed(now, id, true);
        };
        let [input, output] = [&self.queue, &listener].map(|reader| {
            Arc::new(Mutex::new(Pipe {
                bytes: Vec::new(),
                is_closed: false,
                is_broken: false,
                reader: reader.clone(),
            }))
        });
        let accepted = MemoryStream {
            input: output.clone(),
            output: input.clone(),
            remote: SocketAddr::new(self.source, local_port),
        };
        listener.lock().push_stream(None, accepted);
        self.streams.insert(
            id,
            MemoryStream {
                input,
                output,
                remote,
            },
        );
        engine.handle_stream_connected(now, id, TcpParameters::new_unrestricted(local_port));
    }
}
