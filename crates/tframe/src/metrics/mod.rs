//! The HTTP listener for `/metrics`, `/status` and `/health`. Each connection has a thread.

mod prometheus;

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::thread::{self, JoinHandle, ScopedJoinHandle};
use std::time::{Duration, Instant};

use rustix::io::Errno;

use crate::{BindError, DaemonStatus, Monitor};

const MAX_REQUEST_BYTES: usize = 8192;
/// Limits the time to read a request, and the time for which a response makes no progress.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);
/// A further connection closes the oldest.
const MAX_CONNECTIONS: usize = 64;
const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);

/// What a [`MetricsServer`] reports on.
pub trait StatusSource: Send + 'static {
    /// Returns the body of `GET /metrics`.
    fn format_metrics(&self) -> String;

    /// Returns the body of `GET /status`.
    fn format_status(&self) -> io::Result<String>;

    /// Returns why `GET /health` fails, if it does.
    fn get_down_reason(&self) -> Option<&'static str> {
        None
    }
}

impl StatusSource for Monitor {
    fn get_down_reason(&self) -> Option<&'static str> {
        self.get_status().get_down_reason()
    }

    fn format_metrics(&self) -> String {
        self.get_status().format_prometheus()
    }

    fn format_status(&self) -> io::Result<String> {
        Ok(serde_json::to_string(&self.get_status())?)
    }
}

impl<F: Fn() -> DaemonStatus + Send + 'static> StatusSource for F {
    fn format_metrics(&self) -> String {
        self().format_prometheus()
    }

    fn format_status(&self) -> io::Result<String> {
        Ok(serde_json::to_string(&self())?)
    }
}

/// Dropping it closes the listener and joins the thread.
pub struct MetricsServer {
    listener: Arc<TcpListener>,
    thread: Option<JoinHandle<()>>,
}

impl MetricsServer {
    /// Returns the listener and its address, with the chosen port if port 0 was given.
    pub fn bind_listener(address: SocketAddr) -> Result<(TcpListener, SocketAddr), BindError> {
        let bind = || {
            let listener = TcpListener::bind(address)?;
            let bound_address = listener.local_addr()?;
            Ok((listener, bound_address))
        };
        bind().map_err(|error| BindError::Metrics { address, error })
    }

    /// Serves `source` from a new thread.
    pub fn start(listener: TcpListener, source: impl StatusSource) -> io::Result<Self> {
        let listener = Arc::new(listener);
        let accepting = listener.clone();
        let thread = thread::Builder::new()
            .name("tframe-metrics".into())
            .spawn(move || serve_connections(&accepting, &Mutex::new(source)))?;
        Ok(Self {
            listener,
            thread: Some(thread),
        })
    }
}

impl Drop for MetricsServer {
    fn drop(&mut self) {
        if rustix::net::shutdown(&*self.listener, rustix::net::Shutdown::Read).is_ok() {
            self.thread.take().map(JoinHandle::join);
        }
    }
}

/// Runs until `listener` is shut down.
fn serve_connections(listener: &TcpListener, source: &Mutex<impl StatusSource>) {
    let close_connection = |(connection, thread): (Weak<TcpStream>, ScopedJoinHandle<'_, _>)| {
        if let Some(connection) = connection.upgrade() {
            _ = connection.shutdown(Shutdown::Both);
        }
        // An error concerns that client alone.
        _ = thread.join();
    };
    thread::scope(|scope| {
        let mut open = VecDeque::new();
        for accepted in listener.incoming() {
            let served = accepted.map(Arc::new).and_then(|connection| {
                let handle = Arc::downgrade(&connection);
                let thread = thread::Builder::new()
                    .name("tframe-metrics".into())
                    .spawn_scoped(scope, move || serve_connection(&connection, source))?;
                Ok((handle, thread))
            });
            match served {
                Ok(entry) => open.push_back(entry),
                // The listener has been shut down.
                Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => break,
                Err(_) => thread::sleep(ACCEPT_BACKOFF),
            }
            open.retain(|(_, thread)| !thread.is_finished());
            let excess_count = open.len().saturating_sub(MAX_CONNECTIONS);
            open.drain(..excess_count).for_each(close_connection);
        }
        open.into_iter().for_each(close_connection);
    });
}

fn serve_connection(
    mut connection: &TcpStream,
    source: &Mutex<impl StatusSource>,
) -> io::Result<()> {
    let request = read_request(connection)?;
    let source = source.lock().unwrap_or_else(PoisonError::into_inner);
    let (status, content_type, body) =
        match request.as_ref().map(|(method, path)| (&**method, &**path)) {
            Some(("GET" | "HEAD", "/metrics")) => (
                "200 OK",
                "text/plain; version=0.0.4; charset=utf-8",
                source.format_metrics(),
            ),
            Some(("GET" | "HEAD", "/status")) => {
                ("200 OK", "application/json", source.format_status()?)
            }
            Some(("GET" | "HEAD", "/health")) => match source.get_down_reason() {
                None => ("200 OK", "text/plain", "ok\n".into()),
                Some(reason) => (
                    "503 Service Unavailable",
                    "text/plain",
                    format!("the endpoint carries no messages, because {reason}\n"),
                ),
            },
            Some(_) => (
                "404 Not Found",
                "text/plain",
                "use GET /metrics, GET /status or GET /health\n".into(),
            ),
            None => (
                "400 Bad Request",
                "text/plain",
                format!("expected an HTTP request of at most {MAX_REQUEST_BYTES} bytes\n"),
            ),
        };
    drop(source);
    let length = body.len();
    let body = match request {
        Some((method, _)) if method == "HEAD" => "",
        _ => &body,
    };
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {length}\r\n\
         X-Content-Type-Options: nosniff\r\nConnection: close\r\n\r\n{body}"
    );
    connection.set_write_timeout(Some(TRANSFER_TIMEOUT))?;
    connection.write_all(response.as_bytes())
}

/// Returns the method and the path without its query, or `None` for a malformed request.
fn read_request(mut connection: &TcpStream) -> io::Result<Option<(String, String)>> {
    let deadline = Instant::now() + TRANSFER_TIMEOUT;
    let mut buffer = [0; MAX_REQUEST_BYTES];
    let mut length = 0;
    loop {
        connection.set_read_timeout(Some(get_remaining_time(deadline)?))?;
        match connection.read(&mut buffer[length..])? {
            0 => return Ok(None),
            read_length => length += read_length,
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&buffer[..length]) {
            Ok(httparse::Status::Complete(_)) => {
                let path = request.path.and_then(|target| target.split('?').next());
                return Ok(request.method.map(String::from).zip(path.map(String::from)));
            }
            Ok(httparse::Status::Partial) if length < MAX_REQUEST_BYTES => {}
            _ => return Ok(None),
        }
    }
}

fn get_remaining_time(deadline: Instant) -> io::Result<Duration> {
    deadline
        .checked_duration_since(Instant::now())
        .ok_or(io::ErrorKind::TimedOut.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE_BYTES: usize = 64 << 20;

    struct LargePage;

    impl StatusSource for LargePage {
        fn format_metrics(&self) -> String {
            "x".repeat(PAGE_BYTES)
        }

        fn format_status(&self) -> io::Result<String> {
            Err(io::ErrorKind::Unsupported.into())
        }
    }

    #[test]
    fn client_that_keeps_reading_gets_a_page_that_outlasts_the_timeout() {
        let (listener, address) = MetricsServer::bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let _server = MetricsServer::start(listener, LargePage).unwrap();
        let mut connection = TcpStream::connect(address).unwrap();
        connection
            .write_all(b"GET /metrics HTTP/1.0\r\n\r\n")
            .unwrap();
        let mut response = Vec::new();
        while (&connection)
            .take(1 << 20)
            .read_to_end(&mut response)
            .unwrap()
            > 0
        {
            thread::sleep(TRANSFER_TIMEOUT / 32);
        }
        assert!(response.len() > PAGE_BYTES, "{}", response.len());
    }
}
