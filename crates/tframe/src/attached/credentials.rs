//! Passing a client's credentials to the daemon. They travel as text, because the daemon must not open
//! a file with its own privileges for a client.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tframe_tls::{PemSource, PemSources, TlsAuthenticator, TlsConfig};

use super::control::{ClientMessage, MAX_MESSAGE_BYTES};

/// Leaves room for the other fields of a message.
const MAX_PART_BYTES: usize = MAX_MESSAGE_BYTES - 16;
/// Three files and the settings.
const MAX_TOTAL_BYTES: usize = 4 * PemSource::MAX_BYTES;

#[derive(BorshSerialize, BorshDeserialize)]
struct CredentialRecord {
    /// A [`TlsConfig`] without paths, as JSON.
    settings: Vec<u8>,
    /// The origin and the text of the certificate, the private key and the roots.
    sources: [(String, Vec<u8>); 3],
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
