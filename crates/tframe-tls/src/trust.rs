//! Verifying chains against the trust roots, for both roles.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, RootCertStore, SignatureScheme};

use crate::certificate::{CertificateError, PeerCertificate, is_authority, parse_certificate};

/// Accepts any server whose chain leads to a root. A dial knows only an address, so the peer's name
/// is checked afterwards, against its principal.
#[derive(Debug)]
pub(crate) struct Trust {
    roots: Arc<RootCertStore>,
    algorithms: WebPkiSupportedAlgorithms,
    client_verifier: Arc<dyn ClientCertVerifier>,
}

impl Trust {
    /// `roots` must not be empty.
    pub fn new(roots: RootCertStore, provider: &Arc<CryptoProvider>) -> Self {
        let roots = Arc::new(roots);
        Self {
            client_verifier: WebPkiClientVerifier::builder_with_provider(
                roots.clone(),
                provider.clone(),
            )
            .build()
            .expect("there is a root, and no revocation list"),
            algorithms: provider.signature_verification_algorithms,
            roots,
        }
    }

    pub fn has_roots(&self, roots: &RootCertStore) -> bool {
        self.roots.roots == roots.roots
    }

    fn verify_server_chain(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        rustls::client::verify_server_cert_signed_by_trust_anchor(
            &ParsedCertificate::try_from(leaf)?,
            &self.roots,
            &select_authorities(intermediates),
            now,
            self.algorithms.all,
        )
    }

    /// Verifies an endpoint's own `chain` in both roles.
    pub fn verify_own_chain(
        &self,
        chain: &Arc<[CertificateDer<'static>]>,
        now: UnixTime,
    ) -> Result<PeerCertificate, CertificateError> {
        self.verify_chain(chain.clone(), true, now)?;
        self.verify_chain(chain.clone(), false, now)
    }

    /// Verifies the `chain` of an initiator, which is a TLS client, or of a responder.
    pub fn verify_chain(
        &self,
        chain: Arc<[CertificateDer<'static>]>,
        is_initiator: bool,
        now: UnixTime,
    ) -> Result<PeerCertificate, CertificateError> {
        let (leaf, intermediates) = chain.split_first().ok_or(CertificateError::NoName)?;
        let result = if is_initiator {
            self.verify_client_cert(leaf, intermediates, now).map(drop)
        } else {
            self.verify_server_chain(leaf, intermediates, now)
        };
        result.map_err(|error| {
            CertificateError::Rejected(match error {
                rustls::Error::InvalidCertificate(cause) => cause,
                other => rustls::CertificateError::Other(rustls::OtherError(Arc::new(other))),
            })
        })?;
        PeerCertificate::read_chain(chain, is_initiator, now)
    }
}

/// Returns those of `intermediates` that may issue certificates.
fn select_authorities<'a>(intermediates: &'a [CertificateDer<'_>]) -> Vec<CertificateDer<'a>> {
    (intermediates.iter())
        .filter(|bytes| parse_certificate(bytes).is_ok_and(|parsed| is_authority(&parsed)))
        .map(|bytes| bytes.as_ref().into())
        .collect()
}

impl ClientCertVerifier for Trust {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        (self.client_verifier).verify_client_cert(leaf, &select_authorities(intermediates), now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        ServerCertVerifier::verify_tls12_signature(self, message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        ServerCertVerifier::verify_tls13_signature(self, message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.verify_server_chain(leaf, intermediates, now)?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        rustls::crypto::verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
