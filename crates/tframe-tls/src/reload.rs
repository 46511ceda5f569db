//! The thread that reloads an endpoint's credentials and reviews its peers.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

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
    submitted_error: Option<String>,
    has_refused_sources: bool,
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

    /// Gives the next [`poll`](Self::poll) the [`get_error`](Self::get_error) of the process that submits.
    pub fn submit_error(&self, error: Option<String>) {
        self.state.lock().submitted_error = error;
    }

    /// Adopts valid new credentials, and marks the connections that must be replaced. It reads the
    /// same text in two calls first, because a partly written file of roots can be valid.
    pub fn poll(&self) {
        let error = self.reload().err().map(|error| error.to_string());
        let is_expired = self.authenticator.check_own_expiry();
        let mut state = self.state.lock();
        let error = error.or_else(|| state.submitted_error.clone());
        let previous_error = std::mem::replace(&mut state.error, error.clone());
        let was_expired = std::mem::replace(&mut state.has_reported_expiry, is_expired);
        drop(state);
        if let Some(cause) = error.filter(|error| Some(error) != previous_error.as_ref()) {
            tracing::error!(target: "tframe", cause, "cannot reload the TLS credentials; the previous certificate and key stay in use, with the latest valid roots");
        }
        if is_expired && !was_expired {
            tracing::error!(target: "tframe", "the TLS certificate has expired; peers refuse this endpoint until it is replaced");
        }
        self.authenticator.review_peers();
    }

    fn reload(&self) -> Result<(), CredentialError> {
        let config = self.authenticator.get_config();
        if self.source == ReloadSource::Submissions {
            let candidate = self.state.lock().candidate.clone();
            return self
                .adopt_sources(candidate.unwrap_or_else(|| self.authenticator.get_sources()));
        }
        // An unreadable certificate or key must not keep a removed root in use.
        let (sources, read_result) = match config.read_sources() {
            Ok(sources) => (Arc::new(sources), Ok(())),
            Err(error) => {
                let sources = (self.authenticator.get_sources()).with_roots(config.read_roots()?);
                (sources.into(), Err(error))
            }
        };
        let previous = self.state.lock().candidate.replace(sources.clone());
        let result = match previous.as_ref() == Some(&sources) {
            true => self.adopt_sources(sources),
            false => Ok(()),
        };
        read_result.and(result)
    }

    fn adopt_sources(&self, sources: Arc<PemSources>) -> Result<(), CredentialError> {
        // Refused sources equal those in use if only their roots are new, and are still an error.
        let was_refused = self.state.lock().has_refused_sources;
        let is_due = was_refused || self.authenticator.get_credentials().0.has_new_certificate();
        if sources == self.authenticator.get_sources() && !is_due {
            return Ok(());
        }
        let result = self.authenticator.replace_sources(sources);
        self.state.lock().has_refused_sources = result.is_err();
        result.inspect(|()| tracing::info!(target: "tframe", "reloaded the TLS credentials"))
    }
}

type Observer = Box<dyn FnMut(&Reloader) + Send>;

/// Polls a [`Reloader`] on a thread, which ends when this is dropped.
#[derive(Debug)]
pub struct Watcher {
    reloader: Arc<Reloader>,
    observer_sender: mpsc::Sender<Observer>,
}

impl Watcher {
    /// Starts the thread, with the caller's capabilities.
    pub fn start(reloader: Reloader) -> io::Result<Self> {
        let (reloader, (sender, receiver)) = (Arc::new(reloader), mpsc::channel());
        let (shared, span) = (reloader.clone(), tracing::Span::current());
        let builder = std::thread::Builder::new().name("tframe-tls".into());
        builder.spawn(move || {
            let mut observer: Observer = Box::new(|_| {});
            let mut poll_time = Instant::now() + POLL_INTERVAL;
            loop {
                match receiver.recv_timeout(poll_time.saturating_duration_since(Instant::now())) {
                    Ok(new_observer) => observer = new_observer,
                    Err(RecvTimeoutError::Disconnected) => return,
                    Err(RecvTimeoutError::Timeout) => {
                        span.in_scope(|| shared.poll());
                        observer(&shared);
                        poll_time = Instant::now() + POLL_INTERVAL;
                    }
                }
            }
        })?;
        Ok(Self {
            reloader,
            observer_sender: sender,
        })
    }

    /// Makes the thread call `observer` after each poll, in place of the previous one.
    pub fn set_observer(&self, observer: impl FnMut(&Reloader) + Send + 'static) {
        // This fails only after a panic of the thread.
        _ = self.observer_sender.send(Box::new(observer));
    }

    /// Returns what the thread polls.
    pub fn get_reloader(&self) -> &Reloader {
        &self.reloader
    }
}
