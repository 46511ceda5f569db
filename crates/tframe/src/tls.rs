//! Loading an endpoint's credentials, and their part of its status.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tframe_tls::{
    DefaultTimeProvider, Mode, PemSources, ReloadSource, Reloader, TlsAuthenticator, TlsConfig,
    Watcher,
};

use crate::{BindError, Config, ConfigError};

/// Snapshot of an endpoint's credentials. It has no key.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct TlsStatus {
    /// The identity that peers see.
    pub principal: String,
    /// How a peer without a certificate is treated.
    pub mode: Mode,
    /// The last second in which the certificate chain is valid, since 1970.
    pub valid_until_s: u64,
    /// How often new files have been adopted.
    pub reload_count: u64,
    /// Why the current files are not in use, if they are not.
    pub reload_error: Option<String>,
}

impl TlsStatus {
    pub(crate) fn new(reloader: &Reloader) -> Self {
        let authenticator = reloader.get_authenticator();
        let (credentials, reload_count) = authenticator.get_credentials();
        Self {
            principal: credentials.get_principal().to_string(),
            mode: authenticator.get_config().mode,
            valid_until_s: credentials.get_valid_until().as_secs(),
            reload_count,
            reload_error: reloader.get_error(),
        }
    }
}

impl Config {
    /// Reads and checks the files of [`tls`](Self::tls), as a bind does. Returns `None` without that table.
    pub fn check_credentials(&self) -> Result<Option<TlsStatus>, BindError> {
        Ok(load_credentials(self)?.as_ref().map(TlsStatus::new))
    }
}

/// Reads the files of `config.tls`. This must precede a drop of capabilities.
pub(crate) fn load_credentials(config: &Config) -> Result<Option<Reloader>, BindError> {
    let Some(mut tls) = config.tls.clone() else {
        return Ok(None);
    };
    // A reload must find the same files after a change of the working directory.
    tls.resolve_paths(&std::env::current_dir().unwrap_or_default());
    check_sources(config, &tls, tls.read_sources()?, ReloadSource::Files).map(Some)
}

/// Checks `sources`, and that they prove the name of `config`.
pub(crate) fn check_sources(
    config: &Config,
    tls: &TlsConfig,
    sources: PemSources,
    reload_source: ReloadSource,
) -> Result<Reloader, BindError> {
    let authenticator = TlsAuthenticator::new(tls, sources, Arc::new(DefaultTimeProvider))?;
    if let Some(name) = &config.name {
        authenticator.check_own_name(name).map_err(|error| {
            ConfigError::Value(format!(
                "the certificate {:?} does not prove the name: {error}",
                tls.certificate
            ))
        })?;
    }
    Ok(Reloader::new(authenticator, reload_source))
}

/// Starts reloading. The thread inherits the caller's capabilities, so this must follow their drop.
pub(crate) fn start_watcher(reloader: Option<Reloader>) -> Result<Option<Arc<Watcher>>, BindError> {
    let watcher = reloader.map(|reloader| Watcher::start(reloader).map(Arc::new));
    watcher.transpose().map_err(BindError::System)
}
