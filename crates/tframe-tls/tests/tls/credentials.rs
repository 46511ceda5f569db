//! What an endpoint's own files must be, and what their errors say.

use std::fs;

use rcgen::{BasicConstraints, CustomExtension, ExtendedKeyUsagePurpose, IsCa, KeyPair};
use tframe_tls::{CipherSuite, Credentials, TlsConfig};

use crate::support::{Authority, Clock, INDEX, PemTexts, SEARCH, describe_leaf, get_time};

#[track_caller]
fn assert_refused(texts: &PemTexts, year: i32, expected_start: &str, expected_part: &str) {
    let message = texts.load_with(Clock::new(year)).unwrap_err().to_string();
    assert!(
        message.starts_with(expected_start) && message.contains(expected_part),
        "{message}"
    );
    let mut key_lines = texts.private_key.lines().filter(|line| line.len() == 64);
    assert!(
        key_lines.all(|line| !message.contains(&line[48..])),
        "{message}"
    );
}

#[test]
fn principal_is_the_only_uri_or_else_the_first_dns_name() {
    let authority = Authority::new("root");
    for (names, expected) in [
        (&[SEARCH][..], SEARCH),
        (&["search.example.org", "*.example.org", SEARCH], SEARCH),
        (
            &["Search.Example.org", "index.example.org"],
            "search.example.org",
        ),
    ] {
        assert_eq!(
            authority.issue(names).load().get_principal().as_str(),
            expected
        );
    }
    let long_uri = format!("{SEARCH}{}", "s".repeat(256 - SEARCH.len()));
    for (names, expected) in [
        (&[][..], "no URI or DNS name"),
        (&[SEARCH, INDEX], "has 2 URIs"),
        (&["*.example.org", "search.example.org"], "wildcard"),
        (&["spiffe://example.org/*"], "`#` or `*`"),
        // It would be the name of an instance of SEARCH.
        (&["spiffe://example.org/search#1"], "`#` or `*`"),
        // It would be another endpoint's default name.
        (&["192.0.2.1:7000@0000000000000001"], "scheme"),
        (
            &["spiffe://example.org/a\nb"],
            "\"spiffe://example.org/a\\nb\" is not a principal",
        ),
        (&[&long_uri], "longer than 255 bytes"),
    ] {
        assert_refused(&authority.issue(names), 2031, "certificate: ", expected);
    }
}

#[test]
fn latest_valid_certificate_of_the_key_is_the_leaf_in_any_order() {
    let (authority, key) = (Authority::new("root"), KeyPair::generate().unwrap());
    let mut all_texts = [(2030, 2032), (2030, 2035), (2033, 2040)].map(|(start_year, end_year)| {
        let mut parameters = describe_leaf(&[SEARCH]);
        parameters.not_before = rcgen::date_time_ymd(start_year, 1, 1);
        parameters.not_after = rcgen::date_time_ymd(end_year, 1, 1);
        authority.issue_with(&parameters, &key)
    });
    for _ in 0..all_texts.len() {
        all_texts.rotate_left(1);
        let mut texts = all_texts[0].clone();
        texts.certificate = all_texts.iter().map(|each| &*each.certificate).collect();
        assert_eq!(texts.load().get_valid_until(), get_time(2035));
    }
}

#[test]
fn later_certificate_of_the_key_displaces_no_leaf_if_it_is_untrusted_or_has_another_principal() {
    let (authority, key) = (Authority::new("root"), KeyPair::generate().unwrap());
    for (issuer, principal) in [(&Authority::new("other"), SEARCH), (&authority, INDEX)] {
        let mut parameters = describe_leaf(&[principal]);
        parameters.not_after = rcgen::date_time_ymd(2045, 1, 1);
        let mut texts = authority.issue_with(&describe_leaf(&[SEARCH]), &key);
        texts.certificate += &issuer.issue_with(&parameters, &key).certificate;
        assert_eq!(texts.load().get_valid_until(), get_time(2040));
    }
}

#[test]
fn private_extension_may_have_a_long_identifier() {
    let mut parameters = describe_leaf(&[SEARCH]);
    let extension = CustomExtension::from_oid_content(&[2, 25, u64::MAX], vec![5, 0]);
    parameters.custom_extensions.push(extension);
    let texts = Authority::new("root").issue_with(&parameters, &KeyPair::generate().unwrap());
    assert_eq!(texts.load().get_principal().as_str(), SEARCH);
}

#[test]
fn an_unusable_certificate_is_refused_with_its_cause() {
    let (authority, key) = (Authority::new("root"), KeyPair::generate().unwrap());
    let valid = authority.issue(&[SEARCH]);
    assert_refused(&valid, 2029, "certificate: ", "not valid yet");
    assert_refused(&valid, 2041, "certificate: ", "expired");
    let untrusted = PemTexts {
        trust_roots: Authority::new("other").root,
        ..valid
    };
    assert_refused(
        &untrusted,
        2031,
        "certificate: no trust root",
        "with trust_roots",
    );

    let mut intermediate = authority.create_intermediate(2035);
    assert_refused(
        &intermediate.issue(&[SEARCH]),
        2036,
        "certificate: ",
        "expired",
    );
    intermediate.intermediates = intermediate.intermediates.repeat(40);
    assert_refused(
        &intermediate.issue(&[SEARCH]),
        2031,
        "certificate: ",
        "limit is 12288",
    );
    intermediate.intermediates.clear();
    assert_refused(
        &intermediate.issue(&[SEARCH]),
        2031,
        "certificate: ",
        "intermediate",
    );

    for purpose in [
        ExtendedKeyUsagePurpose::ServerAuth,
        ExtendedKeyUsagePurpose::ClientAuth,
    ] {
        let mut parameters = describe_leaf(&[SEARCH]);
        parameters.extended_key_usages = vec![purpose];
        let texts = authority.issue_with(&parameters, &key);
        assert_refused(
            &texts,
            2031,
            "certificate: ",
            "both serverAuth and clientAuth",
        );
    }
    let mut parameters = describe_leaf(&[SEARCH]);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let texts = authority.issue_with(&parameters, &key);
    assert_refused(&texts, 2031, "certificate: ", "CA:FALSE");
}

#[test]
fn malformed_and_mismatched_text_is_refused_with_its_origin() {
    let authority = Authority::new("root");
    let valid = authority.issue(&[SEARCH]);
    let (key, certificate) = (&valid.private_key, &valid.certificate);
    let wrap_bytes =
        |label: &str| format!("-----BEGIN {label}-----\nAAAA\n-----END {label}-----\n");
    for (private_key, expected) in [
        (String::new(), "no PEM section"),
        (certificate.clone(), "no PEM section"),
        (key.replace("PRIVATE", "ENCRYPTED PRIVATE"), "unencrypted"),
        (
            key[..key.rfind("-----END").unwrap()].into(),
            "partly written",
        ),
        (key.replacen("-----\n", " ", 1), "malformed"),
        (key.replacen("\nM", "\n!", 1), "malformed"),
        (key.repeat(2), "has 2 private keys"),
        (
            wrap_bytes("PRIVATE KEY"),
            "not a valid ECDSA, Ed25519 or RSA key",
        ),
        (
            authority.issue(&[SEARCH]).private_key,
            "not the key of certificate",
        ),
    ] {
        let texts = PemTexts {
            private_key,
            ..valid.clone()
        };
        assert_refused(&texts, 2031, "private_key: ", expected);
    }
    for (text, expected) in [
        (key.clone(), "no PEM section of type CERTIFICATE"),
        (certificate[..200].into(), "partly written"),
        (wrap_bytes("CERTIFICATE"), "not valid X.509"),
        (
            valid.trust_roots.clone() + certificate + &wrap_bytes("TRUSTED CERTIFICATE"),
            "type TRUSTED CERTIFICATE",
        ),
        (
            " ".repeat(1 << 20) + certificate,
            "larger than 1048576 bytes",
        ),
    ] {
        let (mut bad_certificate, mut bad_roots) = (valid.clone(), valid.clone());
        (bad_certificate.certificate, bad_roots.trust_roots) = (text.clone(), text);
        assert_refused(&bad_certificate, 2031, "certificate: ", expected);
        assert_refused(&bad_roots, 2031, "trust_roots: ", expected);
    }
}

#[test]
fn files_load_and_their_errors_name_the_path() {
    let (directory, texts) = (
        tempfile::tempdir().unwrap(),
        Authority::new("root").issue(&[SEARCH]),
    );
    let mut files = TlsConfig::new("bundle.pem", "bundle.pem", "roots.pem");
    files.resolve_paths(directory.path());
    let load_files = || {
        Credentials::from_pem(
            &files.read_sources()?,
            CipherSuite::Aes128Gcm,
            Clock::new(2031),
        )
    };
    fs::write(&files.certificate, texts.private_key + &texts.certificate).unwrap();
    let origin = format!("tls.trust_roots {:?}", files.trust_roots);
    assert_eq!(
        load_files().unwrap_err().to_string(),
        format!("{origin}: No such file or directory (os error 2)")
    );
    fs::File::create(&files.trust_roots)
        .unwrap()
        .set_len(1 << 40)
        .unwrap();
    assert_eq!(
        load_files().unwrap_err().to_string(),
        format!("{origin}: it is larger than 1048576 bytes")
    );
    fs::write(&files.trust_roots, texts.trust_roots).unwrap();
    assert_eq!(load_files().unwrap().get_valid_until(), get_time(2040));
}

#[test]
fn debug_output_has_no_key() {
    let texts = Authority::new("root").issue(&[SEARCH]);
    assert_eq!(
        format!("{:?}", texts.load()),
        format!("Credentials {{ principal: {SEARCH:?}, .. }}")
    );
    assert_eq!(
        format!("{:?}", texts.build_sources().private_key),
        "PemSource { origin: \"private_key\", .. }"
    );
}
