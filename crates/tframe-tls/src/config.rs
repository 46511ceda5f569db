//! The `[tls]` table.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use tframe_proto::CipherSuite;

use crate::pem::{CredentialError, PemSource, PemSources};
use crate::policy::{Mode, Policy};
use crate::principal::Principal;

/// The weakest cipher that an endpoint accepts. A connection uses the stronger of both sides' values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[non_exhaustive]
pub enum Cipher {
    /// AES-128-GCM.
    #[default]
    #[serde(rename = "aes-128-gcm")]
    Aes128Gcm,
    /// AES-256-GCM.
    #[serde(rename = "aes-256-gcm")]
    Aes256Gcm,
}

impl From<Cipher> for CipherSuite {
    fn from(cipher: Cipher) -> Self {
        match cipher {
            Cipher::Aes128Gcm => Self::Aes128Gcm,
            Cipher::Aes256Gcm => Self::Aes256Gcm,
        }
    }
}

/// The settings of mutual TLS. The field names are the keys of the `[tls]` table. The three files are
/// PEM, one may serve for several, and the endpoint reloads them when they change. See `docs/security.md`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
#[non_exhaustive]
pub struct TlsConfig {
    /// The endpoint's certificate and its intermediate certificates.
    pub certificate: PathBuf,
    /// Its unencrypted private key: PKCS #8, SEC 1 or PKCS #1.
    pub private_key: PathBuf,
    /// The certificates of the authorities that may issue a peer's, and this endpoint's.
    pub trust_roots: PathBuf,
    /// How a peer without a certificate is treated.
    #[serde(default)]
    pub mode: Mode,
    /// The weakest cipher to accept.
    #[serde(default)]
    pub cipher: Cipher,
    /// If present, only these principals and the endpoint's own may connect.
    pub allowed_principals: Option<BTreeSet<Principal>>,
    /// The only principal that may use the names with each prefix. The longest prefix counts. Any other
    /// name must be `PRINCIPAL` or `PRINCIPAL#INSTANCE`.
    #[serde(default)]
    pub name_owners: BTreeMap<String, Principal>,
    /// The only principals that may answer at the addresses in each subnet. The longest prefix counts.
    #[serde(default)]
    pub expected_principals: BTreeMap<IpNet, BTreeSet<Principal>>,
}

impl TlsConfig {
    /// Returns settings that require TLS, and accept every principal under `trust_roots`.
    pub fn new(
        certificate: impl Into<PathBuf>,
        private_key: impl Into<PathBuf>,
        trust_roots: impl Into<PathBuf>,
    ) -> Self {
        Self {
            certificate: certificate.into(),
            private_key: private_key.into(),
            trust_roots: trust_roots.into(),
            mode: Mode::default(),
            cipher: Cipher::default(),
            allowed_principals: None,
            name_owners: BTreeMap::new(),
            expected_principals: BTreeMap::new(),
        }
    }

    /// Interprets the relative ones of the three paths in `directory`.
    pub fn resolve_paths(&mut self, directory: &std::path::Path) {
        for path in [
            &mut self.certificate,
            &mut self.private_key,
            &mut self.trust_roots,
        ] {
            *path = directory.join(&*path);
        }
    }

    /// Reads the files without parsing them.
    pub fn read_sources(&self) -> Result<PemSources, CredentialError> {
        Ok(PemSources {
            certificate: PemSource::read_file("tls.certificate", &self.certificate)?,
            private_key: PemSource::read_file("tls.private_key", &self.private_key)?,
            trust_roots: self.read_roots()?,
        })
    }

    pub(crate) fn read_roots(&self) -> Result<PemSource, CredentialError> {
        PemSource::read_file("tls.trust_roots", &self.trust_roots)
    }

    pub(crate) fn build_policy(&self) -> Policy {
        Policy {
            allowed_principals: self.allowed_principals.clone(),
            name_owners: self.name_owners.clone(),
            expected_principals: self.expected_principals.clone(),
        }
    }
}
