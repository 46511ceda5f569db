//! Loading and checking an endpoint's certificate, private key and trust roots.

use std::fmt;
use std::sync::Arc;

use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::UnixTime;
use rustls::server::NoServerSessionStorage;
use rustls::sign::{CertifiedKey, SigningKey, SingleCertAndKey};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, ServerConfig};
use tframe_proto::CipherSuite;

use crate::certificate::{CertificateError, PeerCertificate};
use crate::own_chain::OwnChains;
use crate::pem::{CredentialError, PemSource, PemSources};
use crate::principal::Principal;
use crate::roots::parse_roots;
use crate::trust::Trust;

/// Keeps a certificate's other services from completing a tframe exchange, and the reverse.
pub(crate) const ALPN_PROTOCOL: &[u8] = b"tframe";

impl PemSources {
    fn load_key(&self, provider: &CryptoProvider) -> Result<Arc<dyn SigningKey>, CredentialError> {
        let cause = "it is not a valid ECDSA, Ed25519 or RSA key; ECDSA needs the named curve P-256, \
                     P-384 or P-521, and RSA 2048 to 8192 bits";
        (provider
            .key_provider
            .load_private_key(self.private_key.parse_key()?))
        .map_err(|_| self.private_key.build_error(cause))
    }
}

/// A certificate with its key, and the roots that peers' certificates must lead to. Clones share them.
#[derive(Clone)]
pub struct Credentials {
    own_certificate: PeerCertificate,
    /// When a further certificate of the key begins, in seconds since 1970.
    next_start: Option<u64>,
    key: Arc<SingleCertAndKey>,
    trust: Arc<Trust>,
    pub(crate) client: Arc<ClientConfig>,
    pub(crate) server: Arc<ServerConfig>,
}

impl Credentials {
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
        let key = sources.load_key(&provider);
        let now = read_time(&*clock);
        let chains = OwnChains::parse(&sources.certificate, key.as_deref().ok())?;
        let trust = Arc::new(Trust::new(parse_roots(&sources.trust_roots)?, &provider));
        let own_certificate = chains.select_chain(&trust, now).map_err(|error| {
            let roots = sources.trust_roots.get_origin();
            (sources.certificate).build_error(format!("{error} (verified with {roots})"))
        })?;
        let key = CertifiedKey::new(own_certificate.chain.to_vec(), key?);
        key.keys_match().map_err(|_| {
            let certificate = sources.certificate.get_origin();
            (sources.private_key).build_error(format!("it is not the key of {certificate}"))
        })?;
        let key = Arc::new(SingleCertAndKey::from(key));
        // A process's first draw gathers entropy for about 40 ms, which must not stall an engine. A
        // failure shows again in each handshake.
        _ = provider.secure_random.fill(&mut [0]);
        Ok(Self::assemble_parts(
            own_certificate,
            chains.find_next_start(now),
            key,
            trust,
            provider,
            clock,
        ))
    }

    /// Returns this certificate and key with the roots of `source`, which need not accept it, or
    /// `None` if those are the present roots.
    pub(crate) fn replace_roots(
        &self,
        source: &PemSource,
    ) -> Result<Option<Self>, CredentialError> {
        let (roots, provider) = (parse_roots(source)?, self.client.crypto_provider());
        Ok((!self.trust.has_roots(&roots)).then(|| {
            Self::assemble_parts(
                self.own_certificate.clone(),
                self.next_start,
                self.key.clone(),
                Trust::new(roots, provider).into(),
                provider.clone(),
                self.client.time_provider.clone(),
            )
        }))
    }

    /// Returns whether a certificate of the same sources has begun since they were loaded.
    pub(crate) fn has_new_certificate(&self) -> bool {
        (self.next_start).is_some_and(|start| self.read_clock().as_secs() >= start)
    }

    /// Verifies the own chain again, because the certificate that has expired may not be needed.
    pub(crate) fn review_own_chain(&mut self) -> Result<(), CertificateError> {
        let now = self.read_clock();
        self.own_certificate = (self.trust).verify_own_chain(&self.own_certificate.chain, now)?;
        Ok(())
    }

    fn assemble_parts(
        own_certificate: PeerCertificate,
        next_start: Option<u64>,
        key: Arc<SingleCertAndKey>,
        trust: Arc<Trust>,
        provider: Arc<CryptoProvider>,
        clock: Arc<dyn TimeProvider>,
    ) -> Self {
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
            .with_client_cert_verifier(trust.clone())
            .with_cert_resolver(key.clone());
        server.alpn_protocols = vec![ALPN_PROTOCOL.into()];
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Self {
            own_certificate,
            next_start,
            key,
            trust,
            client: Arc::new(client),
            server: Arc::new(server),
        }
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
