//! What tframe reads from a certificate chain.

use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::{CertificateDer, UnixTime};
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate, X509Version};

use crate::principal::{Principal, PrincipalError};

/// Why a certificate chain proves no principal.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum CertificateError {
    /// The chain is not valid under the trust roots.
    #[error("{}", describe_rejection(.0))]
    Rejected(rustls::CertificateError),
    /// The leaf has neither a URI nor a DNS name.
    #[error("the certificate has no URI or DNS name in its subjectAltName")]
    NoName,
    /// The leaf has this many URIs.
    #[error("the certificate has {0} URIs in its subjectAltName, but may have only one")]
    SeveralUris(usize),
    /// The leaf's name is unusable.
    #[error(transparent)]
    InvalidName(#[from] PrincipalError),
}

fn describe_rejection(error: &rustls::CertificateError) -> String {
    use rustls::CertificateError::*;
    match error {
        UnknownIssuer => "no trust root has issued the certificate chain; check the roots, and \
                          that the intermediate certificates follow the leaf and may sign \
                          certificates (CA:TRUE, and keyCertSign in any keyUsage)"
            .into(),
        BadSignature => "a signature does not match its certificate or its issuer".into(),
        BadEncoding => "a certificate is not valid X.509".into(),
        InvalidPurposeContext { .. } => {
            format!("{error}; an endpoint needs both serverAuth and clientAuth")
        }
        // `openssl` makes both kinds unless it is given extensions.
        Other(cause) => match cause.0.downcast_ref() {
            Some(webpki::Error::CaUsedAsEndEntity) => {
                "the first certificate is an authority's; issue it with basicConstraints=CA:FALSE"
                    .into()
            }
            Some(webpki::Error::UnsupportedCertVersion) => {
                "a certificate is not X.509 version 3; issue it with a subjectAltName".into()
            }
            Some(webpki::Error::NameConstraintViolation) => {
                "an issuer's name constraints exclude the certificate, or constrain URIs; tframe \
                 cannot check a constraint on URIs, and refuses every URI under one"
                    .into()
            }
            _ => format!("the certificate chain is invalid: {cause}"),
        },
        _ => error.to_string(),
    }
}

const BAD_ENCODING: CertificateError =
    CertificateError::Rejected(rustls::CertificateError::BadEncoding);

pub(crate) fn parse_certificate(bytes: &[u8]) -> Result<X509Certificate<'_>, CertificateError> {
    match X509Certificate::from_der(bytes) {
        Ok(([], certificate)) => Ok(certificate),
        _ => Err(BAD_ENCODING),
    }
}

/// Returns whether `certificate` may issue others, by OpenSSL's rule. Without basic constraints,
/// only a root may, which is of version 1 or has a key usage. webpki ignores the key usage.
pub(crate) fn is_authority(certificate: &X509Certificate<'_>) -> bool {
    let (Ok(constraints), Ok(usage)) = (certificate.basic_constraints(), certificate.key_usage())
    else {
        return false;
    };
    let is_declared = match constraints {
        Some(constraints) => constraints.value.ca,
        None => {
            is_self_issued(certificate)
                && (certificate.version() == X509Version::V1 || usage.is_some())
        }
    };
    is_declared && usage.is_none_or(|usage| usage.value.key_cert_sign())
}

pub(crate) fn is_self_issued(certificate: &X509Certificate<'_>) -> bool {
    certificate.subject().as_raw() == certificate.issuer().as_raw()
}

/// A chain that was valid when it was last verified.
#[derive(Clone, Debug)]
pub struct PeerCertificate {
    principal: Principal,
    valid_until: UnixTime,
    /// The leaf comes first.
    pub(crate) chain: Arc<[CertificateDer<'static>]>,
    /// The role in which its owner presented it.
    pub(crate) is_initiator: bool,
}

impl PeerCertificate {
    /// Reads a `chain` that has been verified at `verified_at`.
    pub(crate) fn read_chain(
        chain: Arc<[CertificateDer<'static>]>,
        is_initiator: bool,
        verified_at: UnixTime,
    ) -> Result<Self, CertificateError> {
        let certificates = chain.iter().map(|bytes| parse_certificate(bytes));
        let certificates = certificates.collect::<Result<Vec<_>, _>>()?;
        // One that has already expired was not needed, like a cross-signature of a retired root.
        let valid_until = (certificates.iter())
            .filter_map(|certificate| certificate.validity().not_after.timestamp().try_into().ok())
            .map(|seconds| UnixTime::since_unix_epoch(Duration::from_secs(seconds)))
            .filter(|&time| time >= verified_at)
            .min();
        Ok(Self {
            principal: read_principal(certificates.first().ok_or(CertificateError::NoName)?)?,
            valid_until: valid_until.unwrap_or(verified_at),
            chain,
            is_initiator,
        })
    }

    /// Returns the leaf's only URI, or without one its first DNS name.
    pub fn get_principal(&self) -> &Principal {
        &self.principal
    }

    /// Returns the last second before a certificate of the chain expires. After it, the chain
    /// counts only if [`Credentials::verify_peer`](crate::Credentials::verify_peer) accepts it again.
    pub fn get_valid_until(&self) -> UnixTime {
        self.valid_until
    }
}

fn read_principal(leaf: &X509Certificate<'_>) -> Result<Principal, CertificateError> {
    let extension = leaf.subject_alternative_name().map_err(|_| BAD_ENCODING)?;
    let (mut uris, mut dns_names) = (Vec::new(), Vec::new());
    for name in extension
        .iter()
        .flat_map(|names| &names.value.general_names)
    {
        match name {
            GeneralName::URI(uri) => uris.push(*uri),
            GeneralName::DNSName(name) => dns_names.push(*name),
            // It could hide a second URI.
            GeneralName::Invalid(..) => return Err(BAD_ENCODING),
            _ => {}
        }
    }
    match (&uris[..], dns_names.first()) {
        ([uri], _) => Ok(Principal::from_uri(uri)?),
        ([], Some(name)) => Ok(Principal::from_dns_name(name)?),
        ([], None) => Err(CertificateError::NoName),
        _ => Err(CertificateError::SeveralUris(uris.len())),
    }
}
