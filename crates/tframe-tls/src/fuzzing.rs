//! The checks of the fuzz targets `pem` and `tls`.

use std::sync::{Arc, LazyLock};

use crate::{
    CipherSuite, CredentialError, Credentials, DefaultTimeProvider, Exchange, Issuer, KeyType,
    PemSource, PemSources,
};

const PRINCIPAL: &str = "spiffe://example.org/fuzz";

static SOURCES: LazyLock<PemSources> =
    LazyLock::new(|| Issuer::new(KeyType::Ed25519).issue(PRINCIPAL));

fn load_credentials(sources: &PemSources) -> Result<Credentials, CredentialError> {
    Credentials::from_pem(
        sources,
        CipherSuite::Aes128Gcm,
        Arc::new(DefaultTimeProvider),
    )
}

/// Overwrites or inserts the rest of `input` in `bytes`, as its first three bytes say.
fn apply_edit(bytes: &mut Vec<u8>, input: &[u8]) {
    if let [high, low, removed_length, replacement @ ..] = input {
        let start = usize::from(u16::from_be_bytes([*high, *low])) % (bytes.len() + 1);
        let end = bytes.len().min(start + usize::from(*removed_length));
        bytes.splice(start..end, replacement.iter().copied());
    }
}

/// Edits one of three valid files. They then load with their principal, or fail without quoting the key.
pub fn check_pem(input: &[u8]) {
    let Some((&selector, edit)) = input.split_first() else {
        return;
    };
    let originals = [
        &SOURCES.certificate,
        &SOURCES.private_key,
        &SOURCES.trust_roots,
    ];
    let mut texts = originals.map(|source| source.expose_text().to_vec());
    let key_line = String::from_utf8_lossy(&texts[1])
        .lines()
        .nth(1)
        .map(String::from);
    apply_edit(&mut texts[usize::from(selector) % 3], edit);
    let [certificate, private_key, trust_roots] =
        texts.map(|text| PemSource::new(String::new(), text));
    match load_credentials(&PemSources {
        certificate,
        private_key,
        trust_roots,
    }) {
        Ok(credentials) => assert_eq!(credentials.get_principal().as_str(), PRINCIPAL),
        Err(error) => assert!(!error.to_string().contains(&key_line.unwrap()[32..48])),
    }
}

/// Edits one flight of an exchange, and splits each into reads. If the responder is authenticated, both
/// sides have the same secrets.
pub fn check_exchange(input: &[u8]) {
    static CREDENTIALS: LazyLock<Credentials> =
        LazyLock::new(|| load_credentials(&SOURCES).unwrap());
    let [edited_flight, read_length, edit @ ..] = input else {
        return;
    };
    let mut sides =
        [true, false].map(|is_initiator| Exchange::new(&CREDENTIALS, is_initiator).unwrap());
    let mut fingerprints = [None; 2];
    for flight in 0..4 {
        let (mut bytes, receiver) = (sides[flight % 2].take_output(), 1 - flight % 2);
        assert!(bytes.len() <= Exchange::MAX_INPUT_BYTES);
        if flight == usize::from(*edited_flight) % 4 {
            apply_edit(&mut bytes, edit);
        }
        for part in bytes.chunks(1 + 8 * usize::from(*read_length)) {
            if let Ok(Some(peer)) = sides[receiver].handle_input(part) {
                assert_eq!(peer.get_principal().as_str(), PRINCIPAL);
                let secrets = sides[receiver].export_secrets(b"").unwrap();
                assert!(
                    fingerprints[receiver]
                        .replace(secrets.compute_fingerprint())
                        .is_none()
                );
            }
        }
    }
    assert!(fingerprints[1].is_none() || fingerprints[0] == fingerprints[1]);
}

#[cfg(test)]
mod tests {
    #[test]
    fn checks_pass_on_seeded_inputs() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let mut input = vec![0; random.usize(..12)];
            random.fill(&mut input);
            super::check_pem(&input);
            super::check_exchange(&input);
        }
    }
}
