//! Passing a client's credentials to the daemon. They travel as text, because the daemon must not open
//! a file with its own privileges for a client.

use std::collections::VecDeque;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Weak;

use borsh::{BorshDeserialize, BorshSerialize};
use tframe_proto::Nanos;
use tframe_tls::{PemSource, PemSources, Reloader, TlsAuthenticator, TlsConfig};

use super::control::{ClientMessage, ControlSocket, MAX_MESSAGE_BYTES};
use crate::read_clock;

/// Leaves room for the other fields of a message.
const MAX_PART_BYTES: usize = MAX_MESSAGE_BYTES - 16;
/// Three files and the settings.
const MAX_TOTAL_BYTES: usize = 4 * PemSource::MAX_BYTES;
/// How long a watcher's thread waits for a full socket, before it continues at its next poll.
const SEND_TIMEOUT_NS: Nanos = 100_000_000;

#[derive(BorshSerialize, BorshDeserialize)]
struct CredentialRecord {
    /// A [`TlsConfig`] without paths, as JSON.
    settings: Vec<u8>,
    /// The origin and the text of the certificate, the private key and the roots.
    sources: [(String, Vec<u8>); 3],
}

/// Requires that the listener of `socket`, which is connected to `path`, belongs to root, to this user
/// or to the owner of the socket's directory. In a directory such as `/tmp`, any user can listen at
/// `path` while the daemon restarts.
pub(super) fn check_key_recipient(socket: &ControlSocket, path: &Path) -> io::Result<()> {
    let (_, user) = tframe_io::get_peer_credentials(socket)?;
    // Whoever can write to this directory can also link `path` into one of their own.
    let directory = std::path::absolute(path)?.with_file_name("");
    let cause = if has_unmapped_users() && user == read_overflow_user() {
        // All such users look the same, so only the directory's mode shows who can have listened.
        let is_exclusive = |directory: &Path| {
            (directory.metadata()).map(|status| user == status.uid() && status.mode() & 0o022 == 0)
        };
        if is_exclusive(&directory)? && is_exclusive(&path.canonicalize()?.with_file_name(""))? {
            return Ok(());
        }
        format!(
            "a user outside this user namespace, and others than that user may be able to write to {directory:?}"
        )
    } else if [
        0,
        rustix::process::geteuid().as_raw(),
        directory.metadata()?.uid(),
    ]
    .contains(&user)
    {
        return Ok(());
    } else {
        format!("user {user}, which is not root, this user or the owner of {directory:?}")
    };
    Err(io::Error::other(format!(
        "its listener runs as {cause}, so it does not get tls.private_key"
    )))
}

/// Without `/proc`, it assumes so.
fn has_unmapped_users() -> bool {
    let map = std::fs::read_to_string("/proc/self/uid_map").unwrap_or_default();
    !map.split_whitespace().eq(["0", "0", "4294967295"])
}

/// Returns the ID under which the kernel shows every user that this user namespace does not map.
fn read_overflow_user() -> u32 {
    let text = std::fs::read_to_string("/proc/sys/kernel/overflowuid").unwrap_or_default();
    text.trim().parse().unwrap_or(65534)
}

/// Returns the messages that carry the current credentials of `authenticator`.
pub(super) fn encode_credentials(
    authenticator: &TlsAuthenticator,
) -> io::Result<Vec<ClientMessage>> {
    let (mut config, sources) = (
        authenticator.get_config().clone(),
        authenticator.get_sources(),
    );
    (config.certificate, config.private_key, config.trust_roots) = Default::default();
    let bytes = borsh::to_vec(&CredentialRecord {
        settings: serde_json::to_vec(&config)?,
        sources: [
            &sources.certificate,
            &sources.private_key,
            &sources.trust_roots,
        ]
        .map(|source| (source.get_origin().into(), source.expose_text().into())),
    })?;
    let parts = bytes.chunks(MAX_PART_BYTES).chain([&[][..]]);
    Ok(parts
        .map(|part| ClientMessage::Credentials(part.into()))
        .collect())
}

/// Passes each reload on. It runs on the watcher's thread, because the application may not poll for long.
pub(super) struct ReloadForwarder {
    control: Weak<ControlSocket>,
    /// The reload count and the error that the daemon has after `unsent`.
    reload_count: u64,
    error: Option<String>,
    unsent: VecDeque<ClientMessage>,
}

impl ReloadForwarder {
    /// The daemon at `control` has the credentials of `reload_count`.
    pub(super) fn new(control: Weak<ControlSocket>, reload_count: u64) -> Self {
        Self {
            control,
            reload_count,
            error: None,
            unsent: VecDeque::new(),
        }
    }

    pub(super) fn forward_changes(&mut self, reloader: &Reloader) {
        let Some(control) = self.control.upgrade() else {
            return;
        };
        if self.unsent.is_empty() {
            self.queue_changes(reloader);
        }
        // The application's thread notices a closed connection.
        let deadline = read_clock() + SEND_TIMEOUT_NS;
        let send = |message: &mut ClientMessage| control.send_until(deadline, message, &[]).is_ok();
        while self.unsent.pop_front_if(send).is_some() {}
    }

    fn queue_changes(&mut self, reloader: &Reloader) {
        let authenticator = reloader.get_authenticator();
        let reload_count = authenticator.get_reload_count();
        if reload_count != self.reload_count
            && let Ok(messages) = encode_credentials(authenticator)
        {
            self.unsent.extend(messages);
            self.reload_count = reload_count;
        }
        let mut error = reloader.get_error();
        if let Some(text) = &mut error {
            text.truncate(text.floor_char_boundary(MAX_PART_BYTES));
        }
        if error != self.error {
            (self.unsent).push_back(ClientMessage::ReloadError(error.clone()));
            self.error = error;
        }
    }
}

/// Joins the parts of [`encode_credentials`].
#[derive(Default)]
pub(super) struct CredentialDecoder(Vec<u8>);

impl CredentialDecoder {
    /// Returns the credentials after their last `part`, which is empty.
    pub(super) fn add_part(&mut self, part: &[u8]) -> io::Result<Option<(TlsConfig, PemSources)>> {
        if self.0.len() + part.len() > MAX_TOTAL_BYTES {
            return Err(io::Error::other(format!(
                "the credentials exceed {MAX_TOTAL_BYTES} bytes"
            )));
        }
        self.0.extend_from_slice(part);
        if !part.is_empty() {
            return Ok(None);
        }
        let record: CredentialRecord = borsh::from_slice(&std::mem::take(&mut self.0))?;
        let [certificate, private_key, trust_roots] =
            (record.sources).map(|(origin, text)| PemSource::new(origin, text));
        let sources = PemSources {
            certificate,
            private_key,
            trust_roots,
        };
        Ok(Some((serde_json::from_slice(&record.settings)?, sources)))
    }
}
