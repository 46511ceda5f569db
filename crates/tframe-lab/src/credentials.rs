//! The generated certificate of a run with `--tls`. All its hosts share it, and each still verifies it
//! on every connection.

use std::sync::Arc;

use anyhow::Result;
use tempfile::TempDir;
use tframe_proto::Authenticator;
use tframe_tls::{DefaultTimeProvider, Issuer, KeyType, TlsAuthenticator, TlsConfig};

/// If `is_enabled`, returns settings that require TLS, and the directory that holds their files.
pub(crate) fn generate_files(is_enabled: bool) -> Result<(Option<TlsConfig>, Option<TempDir>)> {
    if !is_enabled {
        return Ok((None, None));
    }
    let directory = TempDir::with_prefix("tframe-tls-")?;
    let config = Issuer::new(KeyType::P256).configure_fleet(directory.path())?;
    Ok((Some(config), Some(directory)))
}

/// Loads the files of `config` for engines that run without the library.
pub(crate) fn load_authenticator(
    config: Option<&TlsConfig>,
) -> Result<Option<Arc<dyn Authenticator>>> {
    let Some(config) = config else {
        return Ok(None);
    };
    let clock = Arc::new(DefaultTimeProvider);
    Ok(Some(Arc::new(TlsAuthenticator::new(
        config,
        config.read_sources()?,
        clock,
    )?)))
}

/// Returns credentials with which every simulated handshake has the same length.
pub(crate) fn create_simulated_authenticator() -> Arc<dyn Authenticator> {
    Issuer::new(KeyType::Ed25519).create_fleet_authenticator(Default::default())
}
