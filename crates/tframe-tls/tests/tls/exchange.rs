//! Exchanges between honest peers, with a party on the path, and with other TLS clients.

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::Arc;

use rcgen::KeyPair;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{AlertDescription, ClientConfig, ClientConnection, RootCertStore};
use tframe_proto::PathSecrets;
use tframe_tls::{CertificateError, CipherSuite, Credentials, Exchange, ExchangeError};

use crate::support::{
    Authentication, Authority, Clock, INDEX, PemTexts, SEARCH, describe_leaf, get_time,
    run_exchange, run_exchange_with, unwrap_outcomes,
};

const SERVER_NAME: &str = "index.example.org";

fn create_peers() -> [Credentials; 2] {
    let authority = Authority::new("root").create_intermediate(2035);
    [SEARCH, INDEX].map(|name| authority.issue(&[name]).load())
}

#[test]
fn three_flights_authenticate_both_sides_and_never_repeat_a_secret() {
    let (peers, mut fingerprints) = (create_peers(), BTreeSet::new());
    for read_length in [1, 7, 524, usize::MAX] {
        let mut flights = Vec::new();
        let sides = unwrap_outcomes(run_exchange_with(peers.each_ref(), |flight| {
            flights.push(flight.clone());
            Vec::from_iter(flight.chunks(read_length).chain([&[][..]]).map(Vec::from))
        }));
        let principals = sides
            .each_ref()
            .map(|side| side.peer.get_principal().as_str());
        assert_eq!((principals, flights.len()), ([INDEX, SEARCH], 3));
        assert!(
            !flights
                .concat()
                .windows(11)
                .any(|bytes| bytes == b"example.org")
        );
        assert!(fingerprints.insert(sides[0].secrets.compute_fingerprint().1));
    }
}

#[test]
fn each_type_of_key_works_in_both_roles() {
    let authority = Authority::new("root");
    for algorithm in [
        &rcgen::PKCS_ECDSA_P256_SHA256,
        &rcgen::PKCS_ECDSA_P384_SHA384,
        &rcgen::PKCS_ED25519,
        &rcgen::PKCS_RSA_SHA256,
    ] {
        let key = KeyPair::generate_for(algorithm).unwrap();
        let credentials = authority.issue_with(&describe_leaf(&[SEARCH]), &key).load();
        unwrap_outcomes(run_exchange([&credentials; 2]));
    }
}

#[test]
fn either_side_can_require_the_longer_key() {
    let sources = Authority::new("root").issue(&[SEARCH]).build_sources();
    let suites = [CipherSuite::Aes128Gcm, CipherSuite::Aes256Gcm];
    let peers =
        suites.map(|suite| Credentials::from_pem(&sources, suite, Clock::new(2031)).unwrap());
    for (initiator, responder) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let [side, _] = unwrap_outcomes(run_exchange([&peers[initiator], &peers[responder]]));
        assert_eq!(
            side.secrets.compute_fingerprint().0,
            suites[initiator | responder]
        );
    }
}

#[test]
fn an_untrusted_or_expired_certificate_fails_in_both_roles_and_its_owner_learns_why() {
    let (authority, other) = (Authority::new("root"), Authority::new("other"));
    let judge = authority
        .issue(&[INDEX])
        .load_with(Clock::new(2036))
        .unwrap();
    let untrusted = other.issue(&[SEARCH]).add_root(&authority).load();
    let expired = authority.create_intermediate(2035).issue(&[SEARCH]).load();
    let impostor = Authority::new("root")
        .issue(&[SEARCH])
        .add_root(&authority)
        .load();
    for (peer, expected_cause, expected_alert) in [
        (untrusted, "no trust root", AlertDescription::UnknownCA),
        (expired, "expired", AlertDescription::CertificateExpired),
        (impostor, "signature", AlertDescription::DecryptError),
    ] {
        for judge_side in 0..2 {
            let mut credentials = [&peer; 2];
            credentials[judge_side] = &judge;
            let outcomes = run_exchange(credentials);
            let message = outcomes[judge_side].error.as_ref().unwrap().to_string();
            assert!(message.contains(expected_cause), "{message}");
            assert!(
                outcomes[judge_side].authentication.is_none()
                    && outcomes[1].authentication.is_none()
            );
            assert_eq!(
                outcomes[1 - judge_side].error,
                Some(ExchangeError::Refused(expected_alert))
            );
        }
    }
}

#[test]
fn a_connected_peer_fails_after_its_chain_expires_or_its_root_is_removed() {
    let (old, new) = (Authority::new("old"), Authority::new("new"));
    let clock = Clock::new(2031);
    let own = new.issue(&[INDEX]);
    let [trusting_both, trusting_new] =
        [own.clone().add_root(&old), own].map(|texts| texts.load_with(clock.clone()).unwrap());
    let mut texts = old
        .create_intermediate(2035)
        .issue(&[SEARCH])
        .add_root(&new);
    // An expired certificate that the chain does not need shortens nothing.
    texts.certificate += &new.create_intermediate(2030).intermediates;
    let [as_responder, _] = unwrap_outcomes(run_exchange([&trusting_both, &texts.load()]));
    let [_, as_initiator] = unwrap_outcomes(run_exchange([&texts.load(), &trusting_both]));
    for peer in [as_responder.peer, as_initiator.peer] {
        assert_eq!(peer.get_valid_until(), get_time(2035));
        clock.set_seconds(get_time(2035).as_secs());
        assert_eq!(
            trusting_both
                .verify_peer(&peer)
                .unwrap()
                .get_principal()
                .as_str(),
            SEARCH
        );
        assert!(trusting_new.verify_peer(&peer).is_err());
        clock.set_seconds(get_time(2035).as_secs() + 1);
        let message = trusting_both.verify_peer(&peer).unwrap_err().to_string();
        assert!(message.contains("expired"), "{message}");
    }
}

#[test]
fn no_changed_byte_gives_the_responder_other_secrets_or_another_principal() {
    let (peers, mut failure_count) = (create_peers(), 0);
    // The stride is short in the headers, and coprime with the lengths of keys and signatures.
    let offsets = Vec::from_iter((0..140).chain((140..2000).step_by(13)));
    for (changed_flight, &offset) in
        (0..3).flat_map(|flight| offsets.iter().map(move |offset| (flight, offset)))
    {
        let mut flight_indices = 0..;
        let outcomes = run_exchange_with(peers.each_ref(), |mut flight| {
            if flight_indices.next() == Some(changed_flight) {
                let index = offset % flight.len();
                flight[index] ^= 1 << (offset % 8);
            }
            vec![flight]
        });
        if outcomes[1].authentication.is_none() {
            failure_count += 1;
            continue;
        }
        // TLS ignores the version in a record's header.
        let [_, responder] = unwrap_outcomes(outcomes);
        assert_eq!(responder.peer.get_principal().as_str(), SEARCH);
    }
    assert!(failure_count > 3 * offsets.len() - 20, "{failure_count}");
}

#[test]
fn a_replayed_or_reflected_handshake_fails() {
    let (peers, mut flights) = (create_peers(), Vec::new());
    unwrap_outcomes(run_exchange_with(peers.each_ref(), |flight| {
        flights.push(flight.clone());
        vec![flight]
    }));
    let create_side = |side: usize| Exchange::new(&peers[side], side == 0).unwrap();
    let mut responder = create_side(1);
    assert!(responder.handle_input(&flights[0]).unwrap().is_none());
    assert!(responder.handle_input(&flights[2]).is_err());
    assert!(create_side(0).handle_input(&flights[1]).is_err());
    let mut initiator = create_side(0);
    let own_flight = initiator.take_output();
    assert!(initiator.handle_input(&own_flight).is_err());
}

#[test]
fn input_beyond_the_limit_is_refused_and_an_error_is_final() {
    let peers = create_peers();
    let mut responder = Exchange::new(&peers[1], false).unwrap();
    // A handshake record of 16 KiB, with the start of a longer ClientHello.
    let mut input = vec![22, 3, 1, 0x40, 0, 1, 0, 0xff, 0];
    input.resize(Exchange::MAX_INPUT_BYTES, 0);
    assert!(responder.handle_input(&input).unwrap().is_none());
    for bytes in [&[0][..], &[]] {
        assert_eq!(
            responder.handle_input(bytes).unwrap_err(),
            ExchangeError::TooLong
        );
    }
}

/// Returns the settings of a plain rustls client that presents `texts`, whether or not they match.
fn configure_client(texts: &PemTexts) -> ClientConfig {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut roots = RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_slice(texts.trust_roots.as_bytes()).unwrap())
        .unwrap();
    let chain = CertificateDer::pem_slice_iter(texts.certificate.as_bytes()).map(Result::unwrap);
    let key = PrivateKeyDer::from_pem_slice(texts.private_key.as_bytes()).unwrap();
    let key = CertifiedKey::new(
        chain.collect(),
        provider.key_provider.load_private_key(key).unwrap(),
    );
    let builder = ClientConfig::builder_with_details(provider, Clock::new(2031))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots);
    let mut config = match texts.certificate.is_empty() {
        true => builder.with_no_client_auth(),
        false => builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(key))),
    };
    config.alpn_protocols = vec![b"tframe".into()];
    config
}

/// Connects a plain rustls client, which sends `data` after its handshake, to a responder.
fn connect_client(
    authority: &Authority,
    config: ClientConfig,
    data: &[u8],
) -> Result<(Authentication, ClientConnection), ExchangeError> {
    let mut responder = Exchange::new(&authority.issue(&[SERVER_NAME]).load(), false)?;
    let mut client = ClientConnection::new(Arc::new(config), SERVER_NAME.try_into().unwrap())?;
    client.writer().write_all(data).unwrap();
    loop {
        let mut flight = Vec::new();
        while client.write_tls(&mut flight).unwrap() > 0 {}
        assert!(!flight.is_empty());
        if let Some(peer) = responder.handle_input(&flight)? {
            return Ok((Authentication::new(&mut responder, peer), client));
        }
        client.read_tls(&mut &responder.take_output()[..]).unwrap();
        client.process_new_packets().unwrap();
    }
}

#[test]
fn secrets_are_the_documented_export() {
    let authority = Authority::new("root");
    let config = configure_client(&authority.issue(&[SEARCH]));
    let (responder, client) = connect_client(&authority, config, b"").unwrap();
    let expected = PathSecrets::export_with(CipherSuite::Aes256Gcm, |bytes: &mut [u8; 128]| {
        client
            .export_keying_material(bytes, b"EXPORTER-tframe", Some(b"offers"))
            .map(drop)
    });
    assert_eq!(
        responder.secrets.compute_fingerprint(),
        expected.unwrap().compute_fingerprint()
    );
    let group = client.negotiated_key_exchange_group().unwrap().name();
    assert_eq!(group, rustls::NamedGroup::X25519MLKEM768);
}

#[test]
fn a_client_needs_a_principal_its_key_and_the_protocol() {
    let authority = Authority::new("root");
    let valid = authority.issue(&[SEARCH]);
    let get_error = |config, data: &[u8]| connect_client(&authority, config, data).unwrap_err();
    let (mut anonymous, mut with_other_key) = (valid.clone(), valid.clone());
    anonymous.certificate.clear();
    with_other_key.private_key = authority.issue(&[SEARCH]).private_key;
    for (texts, expected) in [
        (
            anonymous,
            ExchangeError::Tls(rustls::Error::NoCertificatesPresented),
        ),
        (
            with_other_key,
            CertificateError::Rejected(rustls::CertificateError::BadSignature).into(),
        ),
        (authority.issue(&[]), CertificateError::NoName.into()),
        (
            authority.issue(&[SEARCH, INDEX]),
            CertificateError::SeveralUris(2).into(),
        ),
    ] {
        assert_eq!(get_error(configure_client(&texts), b""), expected);
    }
    for (alpn_protocols, expected) in [
        (vec![], ExchangeError::OtherProtocol),
        (
            vec![b"h2".into()],
            ExchangeError::Tls(rustls::Error::NoApplicationProtocol),
        ),
    ] {
        let mut config = configure_client(&valid);
        config.alpn_protocols = alpn_protocols;
        assert_eq!(get_error(config, b""), expected);
    }
    assert_eq!(
        get_error(configure_client(&valid), b"data"),
        ExchangeError::OtherProtocol
    );
}
