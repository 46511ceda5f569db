//! Selecting an endpoint's own chain from its `certificate` file, which can hold several leaves.

use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::sign::SigningKey;

use crate::certificate::{CertificateError, PeerCertificate, parse_certificate};
use crate::pem::{CredentialError, PemSource};
use crate::trust::Trust;

/// Leaves room for the rest of a flight within the exchange's limit.
const MAX_CHAIN_BYTES: usize = 12 << 10;

pub(crate) struct OwnChains {
    /// The certificates of the private key, or else the first one. There is at least one.
    leaves: Vec<CertificateDer<'static>>,
    issuers: Vec<CertificateDer<'static>>,
}

impl OwnChains {
    pub fn parse(
        source: &PemSource,
        key: Option<&dyn SigningKey>,
    ) -> Result<Self, CredentialError> {
        let mut issuers = source.parse_certificates()?;
        let length: usize = issuers.iter().map(|certificate| certificate.len()).sum();
        if length > MAX_CHAIN_BYTES {
            let cause = format!("the chain has {length} bytes, and the limit is {MAX_CHAIN_BYTES}");
            return Err(source.build_error(cause));
        }
        let public_key = key.and_then(|key| key.public_key());
        let mut leaves = Vec::from_iter(issuers.extract_if(.., |certificate| {
            (ParsedCertificate::try_from(&*certificate).ok())
                .is_some_and(|parsed| Some(parsed.subject_public_key_info()) == public_key)
        }));
        if leaves.is_empty() {
            leaves.push(issuers.remove(0));
        }
        Ok(Self { leaves, issuers })
    }

    /// Returns the valid chain whose leaf expires last, among those with the principal of the first valid
    /// one. Without a valid one, it returns the first leaf's error.
    pub fn select_chain(
        &self,
        trust: &Trust,
        now: UnixTime,
    ) -> Result<PeerCertificate, CertificateError> {
        let results = self.leaves.iter().map(|leaf| {
            let chain = std::iter::once(leaf).chain(&self.issuers).cloned();
            trust.verify_own_chain(&chain.collect(), now)
        });
        let select_result = |best: Result<PeerCertificate, _>, next: Result<PeerCertificate, _>| {
            let is_better = match (&best, &next) {
                (Ok(best), Ok(next)) => {
                    next.get_principal() == best.get_principal()
                        && read_leaf_end(next) > read_leaf_end(best)
                }
                _ => next.is_ok(),
            };
            if is_better { next } else { best }
        };
        results.reduce(select_result).expect("there is a leaf")
    }

    /// Returns the first second after `now` in which a further leaf begins.
    pub fn find_next_start(&self, now: UnixTime) -> Option<u64> {
        (self.leaves.iter())
            .filter_map(|leaf| parse_certificate(leaf).ok())
            .filter_map(|leaf| leaf.validity().not_before.timestamp().try_into().ok())
            .filter(|&start| start > now.as_secs())
            .min()
    }
}

/// The chains share their issuers, so the earliest expiry of a chain can be that of an unused one.
fn read_leaf_end(chain: &PeerCertificate) -> Option<i64> {
    let leaf = parse_certificate(&chain.chain[0]).ok()?;
    Some(leaf.validity().not_after.timestamp())
}
