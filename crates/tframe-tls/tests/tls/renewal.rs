//! A new certificate on an established connection.

use std::sync::Arc;

use rcgen::{KeyPair, date_time_ymd};
use tframe_proto::{Authenticator, PeerCredential};
use tframe_tls::{TlsAuthenticator, TlsConfig};

use crate::support::{Authority, Clock, INDEX, PemTexts, SEARCH, describe_leaf, get_time};

/// Both sides' certificates expire in 2040.
struct Endpoints {
    authority: Authority,
    clock: Arc<Clock>,
    sides: [TlsAuthenticator; 2],
}

impl Endpoints {
    fn new() -> Self {
        let (authority, clock) = (Authority::new("root"), Clock::new(2031));
        let sides = [SEARCH, INDEX].map(|principal| {
            let sources = authority.issue(&[principal]).build_sources();
            TlsAuthenticator::new(&TlsConfig::new("", "", ""), sources, clock.clone()).unwrap()
        });
        Self {
            authority,
            clock,
            sides,
        }
    }

    /// Returns what each side holds for a new connection, which side 0 initiates.
    fn connect(&self) -> [Arc<dyn PeerCredential>; 2] {
        let mut exchanges = [0, 1].map(|side| self.sides[side].begin_exchange(side == 0).unwrap());
        let mut peers = [None, None];
        for sender in [0, 1, 0] {
            let flight = exchanges[sender].take_output();
            peers[1 - sender] = exchanges[1 - sender].handle_input(&flight).unwrap();
        }
        peers.map(Option::unwrap)
    }

    fn reload(&self, side: usize, texts: &PemTexts) {
        (self.sides[side].replace_sources(texts.build_sources().into())).unwrap();
        self.sides[side].review_peers();
        assert!(self.sides[side].has_stale_credentials());
    }

    fn review_in_year(&self, year: i32) {
        self.clock.set_seconds(get_time(year).as_secs());
        self.sides.iter().for_each(TlsAuthenticator::review_peers);
    }
}

/// Returns a certificate that expires in 2045.
fn issue_renewed(authority: &Authority, side: usize, key: &KeyPair) -> PemTexts {
    let mut parameters = describe_leaf(&[[SEARCH, INDEX][side]]);
    parameters.not_after = date_time_ymd(2045, 1, 1);
    authority.issue_with(&parameters, key)
}

fn transfer_renewal(sender: &dyn PeerCredential, receiver: &dyn PeerCredential) {
    let parts = sender.take_renewal_parts();
    assert!(!parts.is_empty() && sender.take_renewal_parts().is_empty());
    parts
        .iter()
        .for_each(|part| receiver.handle_renewal_part(part));
}

#[test]
fn renewal_with_each_kind_of_key_keeps_the_connection_until_its_own_expiry() {
    for algorithm in [
        &rcgen::PKCS_ED25519,
        &rcgen::PKCS_ECDSA_P256_SHA256,
        &rcgen::PKCS_ECDSA_P384_SHA384,
        &rcgen::PKCS_ECDSA_P521_SHA512,
        &rcgen::PKCS_RSA_SHA256,
    ] {
        let key = KeyPair::generate_for(algorithm).unwrap();
        for side in 0..2 {
            let endpoints = Endpoints::new();
            let peers = endpoints.connect();
            let issuer = endpoints.authority.create_intermediate(2050);
            endpoints.reload(side, &issue_renewed(&issuer, side, &key));
            transfer_renewal(&*peers[side], &*peers[1 - side]);
            for (year, is_stale) in [(2041, false), (2046, true)] {
                endpoints.review_in_year(year);
                assert_eq!(
                    peers[1 - side].is_stale(),
                    is_stale,
                    "{algorithm:?}, {side}, {year}"
                );
            }
        }
    }
}

#[test]
fn renewal_of_another_connection_is_refused() {
    let endpoints = Endpoints::new();
    let [first, second] = [(); 2].map(|()| endpoints.connect());
    endpoints.reload(
        0,
        &issue_renewed(&endpoints.authority, 0, &KeyPair::generate().unwrap()),
    );
    transfer_renewal(&*first[0], &*second[1]);
    endpoints.review_in_year(2041);
    assert!(second[1].is_stale());
}

#[test]
fn renewal_under_an_untrusted_root_neither_shortens_nor_extends_the_connection() {
    let endpoints = Endpoints::new();
    let peers = endpoints.connect();
    let texts = issue_renewed(&Authority::new("other"), 0, &KeyPair::generate().unwrap());
    endpoints.reload(0, &texts.add_root(&endpoints.authority));
    transfer_renewal(&*peers[0], &*peers[1]);
    for (year, is_stale) in [(2039, false), (2041, true)] {
        endpoints.review_in_year(year);
        assert_eq!(peers[1].is_stale(), is_stale, "{year}");
    }
}
