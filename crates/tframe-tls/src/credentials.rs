//! Loading and checking an endpoint's certificate, private key and trust roots.

use std::fmt;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tframe_proto::CipherSuite;
use zeroize::Zeroizing;

use crate::certificate::{CertificateError, PeerCertificate};
use crate::principal::Principal;
use crate::trust::Trust;

/// Keeps a certificate's other services from completing a tframe exchange, and the reverse.
pub(crate) const ALPN_PROTOCOL: &[u8] = b"tframe";
const MAX_PEM_BYTES: usize = 1 << 20;
/// Leaves room for the rest of a flight within the exchange's limit.
const MAX_CHAIN_BYTES: usize = 12 << 10;

/// A file or a value that cannot serve as a credential. It never quotes the contents.
#[derive(Debug, thiserror::Error)]
#[error("{origin}: {cause}")]
pub struct CredentialError {
    origin: String,
    cause: String,
}

impl CredentialError {
    fn new(origin: &str, cause: impl ToString) -> Self {
        let (origin, cause) = (origin.into(), cause.to_string());
        Self { origin, cause }
    }
}

/// The paths of three PEM files. One file may serve for several.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CredentialFiles {
    /// The endpoint's certificate, followed by its intermediate certificates.
    pub certificate: PathBuf,
    /// Its unencrypted private key: PKCS #8, SEC 1 or PKCS #1.
    pub private_key: PathBuf,
    /// The certificates of the authorities that may issue a peer's, and this endpoint's.
    pub trust_roots: PathBuf,
}

/// PEM text, which is zeroized when it is dropped.
pub struct PemSource {
    origin: String,
    text: Zeroizing<Vec<u8>>,
}

impl PemSource {
    /// Errors name `origin` as the source of `text`.
    pub fn new(origin: String, text: Vec<u8>) -> Self {
        let text = Zeroizing::new(text);
        Self { origin, text }
    }

    fn read_file(setting: &str, path: &Path) -> Result<Self, CredentialError> {
        // With enough capacity, reading leaves no copy of a key behind.
        let text = Vec::with_capacity(MAX_PEM_BYTES + 1);
        let mut source = Self::new(format!("{setting} {path:?}"), text);
        File::open(path)
            .and_then(|file| {
                file.take(MAX_PEM_BYTES as u64 + 1)
                    .read_to_end(&mut source.text)
            })
            .map_err(|error| source.build_error(error))?;
        Ok(source)
    }

    fn build_error(&self, cause: impl ToString) -> CredentialError {
        CredentialError::new(&self.origin, cause)
    }

    /// Returns one or more sections of type `T`, and otherwise an error that says `absence`.
    fn parse_sections<T: PemObject>(&self, absence: &str) -> Result<Vec<T>, CredentialError> {
        if self.text.len() > MAX_PEM_BYTES {
            return Err(self.build_error(format!("it is larger than {MAX_PEM_BYTES} bytes")));
        }
        // The parser's own messages quote the text.
        let cause = match T::pem_slice_iter(&self.text).collect::<Result<Vec<T>, _>>() {
            Ok(sections) if sections.is_empty() => absence,
            Ok(sections) => return Ok(sections),
            Err(pem::Error::MissingSectionEnd { .. }) => {
                "a PEM section has no END line; the file may be partly written"
            }
            Err(_) => "a PEM section is malformed",
        };
        Err(self.build_error(cause))
    }

    fn parse_certificates(&self) -> Result<Vec<CertificateDer<'static>>, CredentialError> {
        self.parse_sections("it has no PEM section of type CERTIFICATE")
    }
}

impl fmt::Debug for PemSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter
            .debug_struct("PemSource")
            .field("origin", &self.origin))
        .finish_non_exhaustive()
    }
}

/// The contents of [`CredentialFiles`].
#[derive(Debug)]
pub struct PemSources {
    /// See [`CredentialFiles::certificate`].
    pub certificate: PemSource,
    /// See [`CredentialFiles::private_key`].
    pub private_key: PemSource,
    /// See [`CredentialFiles::trust_roots`].
    pub trust_roots: PemSource,
}

impl CredentialFiles {
    /// Reads the files without parsing them.
    pub fn read_sources(&self) -> Result<PemSources, CredentialError> {
        Ok(PemSources {
            certificate: PemSource::read_file("certificate", &self.certificate)?,
            private_key: PemSource::read_file("private_key", &self.private_key)?,
            trust_roots: PemSource::read_file("trust_roots", &self.trust_roots)?,
        })
    }
}

impl PemSources {
    fn parse_roots(&self) -> Result<RootCertStore, CredentialError> {
        let mut roots = RootCertStore::empty();
        for (number, root) in (1..).zip(self.trust_roots.parse_certificates()?) {
            roots.add(root).map_err(|_| {
                (self.trust_roots).build_error(format!("certificate {number} is not valid X.509"))
            })?;
        }
        Ok(roots)
    }

    fn parse_chain(&self) -> Result<Arc<[CertificateDer<'static>]>, CredentialError> {
        let chain = self.certificate.parse_certificates()?;
        let length: usize = chain.iter().map(|certificate| certificate.len()).sum();
        if length > MAX_CHAIN_BYTES {
            let cause = format!("the chain has {length} bytes, and the limit is {MAX_CHAIN_BYTES}");
            return Err(self.certificate.build_error(cause));
        }
        Ok(chain.into())
    }

    fn parse_key(
        &self,
        chain: &[CertificateDer<'static>],
        provider: &CryptoProvider,
    ) -> Result<CertifiedKey, CredentialError> {
        let absence = "it has no PEM section with an unencrypted private key";
        let keys = self.private_key.parse_sections::<PrivateKeyDer>(absence)?;
        let [key] = <[_; 1]>::try_from(keys).map_err(|keys| {
            let cause = format!("it has {} private keys, but may have only one", keys.len());
            self.private_key.build_error(cause)
        })?;
        CertifiedKey::from_der(chain.to_vec(), key, provider).map_err(|error| {
            self.private_key.build_error(match error {
                rustls::Error::InconsistentKeys(_) => {
                    format!("it is not the key of {}", self.certificate.origin)
                }
                _ => "it is not a valid ECDSA, Ed25519 or RSA key of a supported size".into(),
            })
        })
    }
}

/// A certificate with its key, and the roots that peers' certificates must lead to. Clones share them.
#[derive(Clone)]
pub struct Credentials {
    own_certificate: PeerCertificate,
    trust: Arc<Trust>,
    pub(crate) client: Arc<ClientConfig>,
    pub(crate) server: Arc<ServerConfig>,
}

impl Credentials {
    /// Reads `files`, and continues as [`from_pem`](Self::from_pem).
    pub fn load(
        files: &CredentialFiles,
        min_suite: CipherSuite,
        clock: Arc<dyn TimeProvider>,
    ) -> Result<Self, CredentialError> {
        Self::from_pem(&files.read_sources()?, min_suite, clock)
    }

    /// Returns credentials with which an endpoint can authenticate itself to itself: the key is the
    /// certificate's, and the chain names a principal and is valid now, in both roles, under the roots.
    ///
    /// A connection uses AES-256-GCM if either side has that as `min_suite`. `clock` is read at each
    /// verification; [`DefaultTimeProvider`](crate::DefaultTimeProvider) is the system's.
    pub fn from_pem(
        sources: &PemSources,
        min_suite: CipherSuite,
        clock: Arc<dyn TimeProvider>,
    ) -> Result<Self, CredentialError> {
        let provider = create_provider(min_suite);
        let (chain, roots) = (sources.parse_chain()?, sources.parse_roots()?);
        let trust = Arc::new(Trust::new(roots, &provider));
        let now = read_time(&*clock);
        let own_certificate = (trust.verify_chain(chain.clone(), true, now))
            .and_then(|_| trust.verify_chain(chain.clone(), false, now))
            .map_err(|error| {
                let roots = &sources.trust_roots.origin;
                (sources.certificate).build_error(format!("{error} (verified with {roots})"))
            })?;
        let key = Arc::new(SingleCertAndKey::from(
            sources.parse_key(&chain, &provider)?,
        ));

        let mut client = ClientConfig::builder_with_details(provider.clone(), clock.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3 suites")
            .dangerous()
            .with_custom_certificate_verifier(trust.clone())
            .with_client_cert_resolver(key.clone());
        client.alpn_protocols = vec![ALPN_PROTOCOL.into()];
        client.enable_sni = false;
        // A resumed connection would skip the verification of certificates.
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_details(provider, clock)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3 suites")
            .with_client_cert_verifier(trust.client_verifier.clone())
            .with_cert_resolver(key);
        server.alpn_protocols = vec![ALPN_PROTOCOL.into()];
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Ok(Self {
            own_certificate,
            trust,
            client: Arc::new(client),
            server: Arc::new(server),
        })
    }

    /// Returns the principal that peers see.
    pub fn get_principal(&self) -> &Principal {
        self.own_certificate.get_principal()
    }

    /// Returns the last second before a certificate of this endpoint's chain expires.
    pub fn get_valid_until(&self) -> UnixTime {
        self.own_certificate.get_valid_until()
    }

    /// Verifies a connected peer's chain again, at the current time and with these roots.
    pub fn verify_peer(&self, peer: &PeerCertificate) -> Result<PeerCertificate, CertificateError> {
        (self.trust).verify_chain(peer.chain.clone(), peer.is_initiator, self.read_clock())
    }

    pub(crate) fn read_clock(&self) -> UnixTime {
        read_time(&*self.client.time_provider)
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("Credentials"))
            .field("principal", &self.get_principal().as_str())
            .finish_non_exhaustive()
    }
}

/// Without a time, no certificate is valid yet.
fn read_time(clock: &dyn TimeProvider) -> UnixTime {
    (clock.current_time()).unwrap_or(UnixTime::since_unix_epoch(Default::default()))
}

fn create_provider(min_suite: CipherSuite) -> Arc<CryptoProvider> {
    use aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};
    Arc::new(CryptoProvider {
        cipher_suites: match min_suite {
            CipherSuite::Aes128Gcm => vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384],
            CipherSuite::Aes256Gcm => vec![TLS13_AES_256_GCM_SHA384],
        },
        // With one group, no handshake takes a further round trip.
        kx_groups: vec![aws_lc_rs::kx_group::X25519MLKEM768],
        ..aws_lc_rs::default_provider()
    })
}
