//! The thread that reloads an endpoint's credentials and reviews its peers.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use parking_lot::Mutex;

use crate::authenticator::TlsAuthenticator;
use crate::pem::{CredentialError, PemSources};

const POLL_INTERVAL: Duration = Duration::from_millis(400);

/// Where a [`Reloader`] finds new credentials.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReloadSource {
    /// In the files of the authenticator's settings.
    Files,
    /// Only in [`Reloader::submit_sources`], as in the daemon, which opens no file for a client.
    Submissions,
}

#[derive(Debug, Default)]
struct ReloadState {
    /// The last contents that were read or submitted.
    candidate: Option<Arc<PemSources>>,
    error: Option<String>,
    has_reported_expiry: bool,
}

/// Keeps a [`TlsAuthenticator`] current.
#[derive(Debug)]
pub struct Reloader {
    authenticator: Arc<TlsAuthenticator>,
    source: ReloadSource,
    /// Never locked during I/O or a verification, because a daemon's worker submits.
    state: Mutex<ReloadState>,
}

impl Reloader {
    /// Returns a reloader that does nothing until it is polled.
    pub fn new(authenticator: TlsAuthenticator, source: ReloadSource) -> Self {
        Self {
            authenticator: authenticator.into(),
            source,
            state: Mutex::default(),
        }
    }

    /// Returns what the engines use.
    pub fn get_authenticator(&self) -> &Arc<TlsAuthenticator> {
        &self.authenticator
    }

    /// Returns why the latest credentials are not in use, if they are not.
    pub fn get_error(&self) -> Option<String> {
        self.state.lock().error.clone()
    }

    /// Gives the next [`poll`](Self::poll) new credentials.
    pub fn submit_sources(&self, sources: PemSources) {
        self.state.lock().candidate = Some(sources.into());
    }

    /// Adopts valid new credentials, and marks the connections that must be replaced. It reads the
    /// same text in two calls first, because a partly written file of roots can be valid.
    pub fn poll(&self) {
        let error = self.reload().err().map(|error| error.to_string());
        let (credentials, _) = self.authenticator.get_credentials();
        let is_expired = credentials.read_clock() > credentials.get_valid_until();
        let mut state = self.state.lock();
        let previous_error = std::mem::replace(&mut state.error, error.clone());
        let was_expired = std::mem::replace(&mut state.has_reported_expiry, is_expired);
        drop(state);
        if let Some(cause) = error.filter(|error| Some(error) != previous_error.as_ref()) {
            tracing::error!(target: "tframe", cause, "cannot reload the TLS credentials; the previous ones stay in use");
        }
        if is_expired && !was_expired {
            tracing::error!(target: "tframe", "the TLS certificate has expired; peers refuse this endpoint until it is replaced");
        }
        self.authenticator.review_peers();
    }

    fn reload(&self) -> Result<(), CredentialError> {
        let mut candidate = self.state.lock().candidate.clone();
        if self.source == ReloadSource::Files {
            let sources = self.authenticator.get_config().read_sources()?;
            if candidate.as_deref() != Some(&sources) {
                self.submit_sources(sources);
                candidate = None;
            }
        }
        if let Some(sources) = candidate.filter(|new| *new != self.authenticator.get_sources()) {
            self.authenticator.replace_sources(sources)?;
            tracing::info!(target: "tframe", "reloaded the TLS credentials");
        }
        Ok(())
    }
}

/// Polls a [`Reloader`] on a thread, which ends when this is dropped.
#[derive(Debug)]
pub struct Watcher {
    reloader: Arc<Reloader>,
    _stop_sender: mpsc::Sender<()>,
}

impl Watcher {
    /// Starts the thread, with the caller's capabilities.
    pub fn start(reloader: Reloader) -> io::Result<Self> {
        let (reloader, (sender, receiver)) = (Arc::new(reloader), mpsc::channel());
        let (shared, span) = (reloader.clone(), tracing::Span::current());
        let builder = std::thread::Builder::new().name("tframe-tls".into());
        builder.spawn(move || {
            while receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                span.in_scope(|| shared.poll());
            }
        })?;
        Ok(Self {
            reloader,
            _stop_sender: sender,
        })
    }

    /// Returns what the thread polls.
    pub fn get_reloader(&self) -> &Reloader {
        &self.reloader
    }
}
