//! Presenting a new certificate on an established connection, after the model of RFC 9261.
//!
//! A new connection could reach another backend of a load balancer, and would restart long messages. So the
//! new key signs a value that only this connection has. `docs/sealing.md` specifies the bytes.

use std::sync::Arc;

use rustls::SignatureScheme;
use rustls::pki_types::CertificateDer;
use rustls::sign::CertifiedKey;

use crate::certificate::{CertificateError, PeerCertificate};
use crate::credentials::Credentials;

/// A connection's exported value for the label [`BINDING_LABEL`].
pub(crate) type Binding = [u8; 32];
pub(crate) const BINDING_LABEL: &[u8] = b"EXPORTER-tframe-renewal";

/// One scheme of TLS 1.3 for each kind of key.
const SCHEMES: [SignatureScheme; 5] = [
    SignatureScheme::ED25519,
    SignatureScheme::ECDSA_NISTP256_SHA256,
    SignatureScheme::ECDSA_NISTP384_SHA384,
    SignatureScheme::ECDSA_NISTP521_SHA512,
    SignatureScheme::RSA_PSS_SHA256,
];
/// A part fits the smallest segment, and all parts hold the longest chain with its signature.
const MAX_PART_BYTES: usize = 256;
const MAX_PART_COUNT: u8 = 64;

/// Returns what is signed. Its prefix differs from that of any signature in TLS (RFC 8446, section 4.4.3).
fn build_content(binding: &Binding, is_initiator: bool, leaf: &[u8]) -> Vec<u8> {
    let role = [u8::from(is_initiator)];
    [&[b' '; 64][..], b"tframe renewal\0", binding, &role, leaf].concat()
}

pub(crate) fn get_certified_key(credentials: &Credentials) -> Arc<CertifiedKey> {
    let resolver = &credentials.client.client_auth_cert_resolver;
    (resolver.resolve(&[], &SCHEMES)).expect("the resolver always returns its one key")
}

/// Returns the renewal of `key` for the side of a connection that `is_initiator` selects.
pub(crate) fn sign_renewal(
    key: &CertifiedKey,
    binding: &Binding,
    is_initiator: bool,
) -> Option<Vec<u8>> {
    let signer = key.key.choose_scheme(&SCHEMES)?;
    let content = build_content(binding, is_initiator, key.cert.first()?);
    let signature = signer.sign(&content).ok()?;
    let mut bytes = Vec::from(u16::from(signer.scheme()).to_be_bytes());
    for field in [&signature[..]]
        .into_iter()
        .chain(key.cert.iter().map(AsRef::as_ref))
    {
        bytes.extend(u16::try_from(field.len()).ok()?.to_be_bytes());
        bytes.extend(field);
    }
    Some(bytes)
}

/// Returns the scheme, the signature and the chain of a renewal.
fn parse_renewal(bytes: &[u8]) -> Option<(SignatureScheme, &[u8], Vec<CertificateDer<'static>>)> {
    let ((scheme, mut rest), mut fields) = (bytes.split_first_chunk()?, Vec::new());
    while !rest.is_empty() {
        let (length, tail) = rest.split_first_chunk()?;
        let field;
        (field, rest) = tail.split_at_checked(u16::from_be_bytes(*length).into())?;
        fields.push(field);
    }
    let (signature, chain) = fields.split_first()?;
    let chain = chain.iter().map(|field| field.to_vec().into()).collect();
    Some((u16::from_be_bytes(*scheme).into(), signature, chain))
}

/// Returns the certificate in `bytes`, if it is valid for the principal and the role of `previous`, and its key
/// has signed `binding`.
pub(crate) fn verify_renewal(
    credentials: &Credentials,
    binding: &Binding,
    previous: &PeerCertificate,
    bytes: &[u8],
) -> Result<PeerCertificate, CertificateError> {
    use rustls::CertificateError::{BadEncoding, BadSignature, NotValidForName};
    let (scheme, signature, chain) =
        parse_renewal(bytes).ok_or(CertificateError::Rejected(BadEncoding))?;
    let mut candidate = previous.clone();
    candidate.chain = chain.into();
    let certificate = credentials.verify_peer(&candidate)?;
    if certificate.get_principal() != previous.get_principal() {
        return Err(CertificateError::Rejected(NotValidForName));
    }
    let verify_signature = || {
        let algorithms = (credentials.client.crypto_provider()).signature_verification_algorithms;
        // TLS 1.3 uses only the first algorithm of a scheme.
        let (_, candidates) = (algorithms.mapping.iter())
            .find(|(other, _)| *other == scheme && SCHEMES.contains(other))?;
        let leaf = certificate.chain.first()?;
        let content = build_content(binding, previous.is_initiator, leaf);
        (webpki::EndEntityCert::try_from(leaf).ok()?)
            .verify_signature(*candidates.first()?, &content, signature)
            .ok()
    };
    verify_signature().ok_or(CertificateError::Rejected(BadSignature))?;
    Ok(certificate)
}

/// Returns the parts of the renewal with `serial`, which counts a sender's renewals on one connection.
pub(crate) fn split_renewal(serial: u32, bytes: &[u8]) -> Vec<Box<[u8]>> {
    let count = bytes.len().div_ceil(MAX_PART_BYTES) as u8;
    let build_part = |(index, data)| [&serial.to_be_bytes()[..], &[index, count], data].concat();
    let parts = (0..count).zip(bytes.chunks(MAX_PART_BYTES)).map(build_part);
    parts.map(Into::into).collect()
}

/// Joins the parts of a peer's renewals, which arrive in any order.
#[derive(Default)]
pub(crate) struct RenewalAssembler {
    serial: u32,
    parts: Vec<Option<Box<[u8]>>>,
    /// The latest complete renewal.
    pub renewal: Option<Arc<[u8]>>,
}

impl RenewalAssembler {
    /// Returns `None` if `part` is invalid or obsolete.
    pub fn add_part(&mut self, part: &[u8]) -> Option<()> {
        let (serial, rest) = part.split_first_chunk()?;
        let (serial, (&[index, count], data)) =
            (u32::from_be_bytes(*serial), rest.split_first_chunk()?);
        if serial < self.serial || count > MAX_PART_COUNT || data.len() > MAX_PART_BYTES {
            return None;
        }
        if serial > self.serial {
            (self.serial, self.parts) = (serial, vec![None; count.into()]);
        }
        *self.parts.get_mut(usize::from(index))? = Some(data.into());
        if self.parts.iter().all(Option::is_some) {
            let parts = std::mem::take(&mut self.parts).into_iter();
            self.renewal = Some(parts.flatten().flatten().collect());
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(feature = "issuer")]
    #[test]
    fn renewal_needs_the_same_principal_and_the_signature_of_its_own_key_for_this_role() {
        use crate::{CipherSuite, DefaultTimeProvider, Issuer, KeyType};
        let issuer = Issuer::new(KeyType::Ed25519);
        let [old, new, stranger] = ["urn:a", "urn:a", "urn:b"].map(|principal| {
            let clock = Arc::new(DefaultTimeProvider);
            Credentials::from_pem(&issuer.issue(principal), CipherSuite::Aes128Gcm, clock).unwrap()
        });
        let [old_key, new_key, stranger_key] = [&old, &new, &stranger].map(get_certified_key);
        let now = old.read_clock();
        let previous = PeerCertificate::read_chain(old_key.cert.clone().into(), true, now).unwrap();
        let is_valid = |bytes: &[u8]| verify_renewal(&old, &[1; _], &previous, bytes).is_ok();
        let sign = |key, is_initiator| sign_renewal(key, &[1; _], is_initiator).unwrap();
        let renewal = sign(&new_key, true);
        assert!(is_valid(&renewal));
        assert!(!is_valid(&sign(&new_key, false)));
        assert!(!is_valid(&sign(&stranger_key, true)));
        let copied_chain = CertifiedKey::new(new_key.cert.clone(), old_key.key.clone());
        assert!(!is_valid(&sign(&copied_chain, true)));
        for index in 0..renewal.len() {
            let mut changed = renewal.clone();
            changed[index] ^= 1;
            assert!(
                !is_valid(&changed) && !is_valid(&renewal[..index]),
                "index = {index}"
            );
        }
    }

    #[test]
    fn parts_in_any_order_give_the_latest_complete_renewal() {
        let renewals = [1, 2, 3].map(|serial| vec![serial; 1000]);
        let [first, second, third] =
            [1, 2, 3].map(|serial| split_renewal(serial, &renewals[serial as usize - 1]));
        let mut assembler = RenewalAssembler::default();
        let parts = (first[..1].iter())
            .chain(second.iter().rev())
            .chain(&first)
            .chain(&third[1..]);
        parts.for_each(|part| _ = assembler.add_part(part));
        assert_eq!(assembler.renewal.as_deref(), Some(&renewals[1][..]));
    }

    #[test]
    fn parts_beyond_the_limits_are_ignored() {
        for (index, count, length) in [
            (0, MAX_PART_COUNT + 1, 1),
            (0, 1, MAX_PART_BYTES + 1),
            (1, 1, 1),
            (0, 0, 1),
        ] {
            let part = [&[0, 0, 0, 1, index, count], &vec![0; length][..]].concat();
            assert_eq!(RenewalAssembler::default().add_part(&part), None);
        }
    }
}
