//! What keeps a superseded process from becoming the latest incarnation of its name again.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::{BindError, Config};

/// The exit status for a process whose endpoint is superseded.
///
/// Its supervisor must not start it again without a fencing token, because the new process would be
/// the latest and stop the true successor. For systemd, set `RestartPreventExitStatus=77`.
pub const SUPERSEDED_EXIT_STATUS: u8 = 77;

/// The fencing token with which this process was last superseded, by name.
static SUPERSEDED_TOKENS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());

/// Records that the endpoint that was bound with `config` is superseded.
pub(crate) fn record_superseded_name(config: &Config) {
    if let Some(name) = &config.name {
        let mut tokens = SUPERSEDED_TOKENS.lock();
        let token = tokens.entry(name.clone()).or_default();
        *token = config.fencing_token.unwrap_or(0).max(*token);
    }
}

/// Fails if this process was superseded under `config.name`, unless `config.fencing_token` is higher now.
pub(crate) fn check_name(config: &Config) -> Result<(), BindError> {
    let Some(name) = &config.name else {
        return Ok(());
    };
    match SUPERSEDED_TOKENS.lock().get(name) {
        Some(&fencing_token) if config.fencing_token.unwrap_or(0) <= fencing_token => {
            Err(BindError::Superseded {
                name: name.clone(),
                fencing_token,
            })
        }
        _ => Ok(()),
    }
}
