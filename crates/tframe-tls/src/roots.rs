//! Which certificates of `trust_roots` are trust anchors. webpki reads only an anchor's name, key and
//! name constraints, so it would let any certificate issue others.

use rustls::RootCertStore;
use x509_parser::certificate::X509Certificate;

use crate::certificate::{is_authority, is_self_issued, parse_certificate};
use crate::pem::{CredentialError, PemSource};

/// Returns the authorities of `source`, which are at least one.
pub(crate) fn parse_roots(source: &PemSource) -> Result<RootCertStore, CredentialError> {
    let encodings = source.parse_certificates()?;
    let build_error =
        |index: usize| source.build_error(format!("certificate {} is not valid X.509", index + 1));
    let certificates = (encodings.iter().enumerate())
        .map(|(index, bytes)| parse_certificate(bytes).map_err(|_| build_error(index)))
        .collect::<Result<Vec<_>, _>>()?;
    let mut roots = RootCertStore::empty();
    for (index, is_chain_member) in mark_chains(&certificates).into_iter().enumerate() {
        if !is_chain_member {
            (roots.add(encodings[index].clone())).map_err(|_| build_error(index))?;
        }
    }
    if roots.is_empty() {
        return Err(source.build_error(
            "it has no certificate of an authority, which needs basicConstraints=CA:TRUE, and \
             keyCertSign in any keyUsage",
        ));
    }
    Ok(roots)
}

/// Marks the leaves. In a file that has a root, it also marks their intermediates, which a root
/// must then vouch for.
fn mark_chains(certificates: &[X509Certificate<'_>]) -> Vec<bool> {
    let mut marks = Vec::from_iter(certificates.iter().map(|entry| !is_authority(entry)));
    if !(certificates.iter()).any(|entry| is_authority(entry) && is_self_issued(entry)) {
        return marks;
    }
    let mut pending_indices = Vec::from_iter((0..marks.len()).filter(|&index| marks[index]));
    while let Some(child_index) = pending_indices.pop() {
        let issuer = certificates[child_index].issuer().as_raw();
        for (index, entry) in certificates.iter().enumerate() {
            if !marks[index] && entry.subject().as_raw() == issuer && !is_self_issued(entry) {
                marks[index] = true;
                pending_indices.push(index);
            }
        }
    }
    marks
}
