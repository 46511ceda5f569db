//! A certificate authority in memory, for benchmarks, simulations and tests.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, SanType};
use rustls::time_provider::DefaultTimeProvider;

use crate::authenticator::TlsAuthenticator;
use crate::config::{Cipher, TlsConfig};
use crate::pem::{PemSource, PemSources};

/// The principal of [`Issuer::configure_fleet`].
const FLEET_PRINCIPAL: &str = "spiffe://tframe.test/host";
const LIFETIME: Duration = Duration::from_secs(365 * 86_400);

/// The algorithm of an [`Issuer`]'s keys.
#[derive(Clone, Copy, Debug)]
pub enum KeyType {
    /// ECDSA with P-256, as most authorities use.
    P256,
    /// Its signatures have one length, so a simulation sends the same number of bytes in each run.
    Ed25519,
}

impl KeyType {
    fn generate_key(self) -> KeyPair {
        let algorithm = match self {
            Self::P256 => &rcgen::PKCS_ECDSA_P256_SHA256,
            Self::Ed25519 => &rcgen::PKCS_ED25519,
        };
        KeyPair::generate_for(algorithm).expect("the provider has the algorithm")
    }
}

/// A root with a new random key.
pub struct Issuer {
    root: CertifiedIssuer<'static, KeyPair>,
    key_type: KeyType,
}

impl Issuer {
    /// Creates a root that no other issuer's certificates lead to.
    pub fn new(key_type: KeyType) -> Self {
        let mut parameters = CertificateParams::default();
        let name = format!("tframe test root {:016x}", fastrand::u64(..));
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let root = CertifiedIssuer::self_signed(parameters, key_type.generate_key());
        Self {
            root: root.expect("the parameters are valid"),
            key_type,
        }
    }

    /// Returns the root's certificate as PEM.
    pub fn get_root(&self) -> String {
        self.root.pem()
    }

    /// Returns credentials for `principal`, which must be an ASCII URI, that trust only this root.
    pub fn issue_until(&self, principal: &str, valid_until: SystemTime) -> PemSources {
        let (mut parameters, key) = (CertificateParams::default(), self.key_type.generate_key());
        let uri = principal.try_into().expect("the principal is ASCII");
        parameters.subject_alt_names = vec![SanType::URI(uri)];
        parameters.serial_number = Some(1.into());
        parameters.not_after = valid_until.into();
        let leaf = (parameters.signed_by(&key, &self.root)).expect("the parameters are valid");
        let build_source = |origin: &str, text: String| PemSource::new(origin.into(), text.into());
        PemSources {
            certificate: build_source("certificate", leaf.pem()),
            private_key: build_source("private_key", key.serialize_pem()),
            trust_roots: build_source("trust_roots", self.get_root()),
        }
    }

    /// Like [`issue_until`](Self::issue_until), for a year.
    pub fn issue(&self, principal: &str) -> PemSources {
        self.issue_until(principal, SystemTime::now() + LIFETIME)
    }

    /// Writes the files of `principal` to the existing `directory`, and returns settings that name them.
    pub fn write_files(&self, principal: &str, directory: &Path) -> io::Result<TlsConfig> {
        let mut config = TlsConfig::new("certificate.pem", "private_key.pem", "trust_roots.pem");
        config.resolve_paths(directory);
        Self::write_sources(&self.issue(principal), &config)?;
        Ok(config)
    }

    /// Replaces the files of `config`.
    pub fn write_sources(sources: &PemSources, config: &TlsConfig) -> io::Result<()> {
        std::fs::write(&config.certificate, sources.certificate.expose_text())?;
        std::fs::write(&config.private_key, sources.private_key.expose_text())?;
        std::fs::write(&config.trust_roots, sources.trust_roots.expose_text())
    }

    /// Like [`write_files`](Self::write_files), for endpoints that share a principal and may take any name.
    pub fn configure_fleet(&self, directory: &Path) -> io::Result<TlsConfig> {
        self.write_files(FLEET_PRINCIPAL, directory)
            .map(allow_any_name)
    }

    /// Returns the authenticator of such an endpoint, without files.
    pub fn create_fleet_authenticator(&self, cipher: Cipher) -> Arc<TlsAuthenticator> {
        let config = TlsConfig {
            cipher,
            ..allow_any_name(TlsConfig::new("", "", ""))
        };
        let clock = Arc::new(DefaultTimeProvider);
        let authenticator = TlsAuthenticator::new(&config, self.issue(FLEET_PRINCIPAL), clock);
        Arc::new(authenticator.expect("new credentials are valid"))
    }
}

fn allow_any_name(mut config: TlsConfig) -> TlsConfig {
    let principal = FLEET_PRINCIPAL.parse().expect("it is a URI");
    config.name_owners.insert(String::new(), principal);
    config
}
