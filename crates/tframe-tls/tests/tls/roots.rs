//! Which certificates may issue others.

use rcgen::{BasicConstraints, CustomExtension, DnType, IsCa, KeyUsagePurpose};

use crate::support::{Authority, Clock, INDEX, PemTexts, SEARCH, describe_leaf, run_exchange};

/// Returns whether `verifier` accepts `peer` as the initiator, and as the responder.
fn check_acceptance(verifier: &PemTexts, peer: &PemTexts) -> [bool; 2] {
    let (verifier, peer) = (verifier.load(), peer.load());
    let [_, as_responder] = run_exchange([&peer, &verifier]);
    let [as_initiator, _] = run_exchange([&verifier, &peer]);
    [as_responder, as_initiator].map(|outcome| outcome.authentication.is_some())
}

fn combine_files(texts: PemTexts) -> PemTexts {
    let text = texts.private_key + &texts.certificate + &texts.trust_roots;
    PemTexts {
        certificate: text.clone(),
        private_key: text.clone(),
        trust_roots: text,
    }
}

/// Returns the holder of a certificate for `SEARCH` with these extensions, who signs with its key.
fn create_issuer(root: &Authority, is_ca: IsCa, usages: &[KeyUsagePurpose]) -> Authority {
    let mut parameters = describe_leaf(&[SEARCH]);
    (parameters.distinguished_name).push(DnType::CommonName, "issuer");
    (parameters.is_ca, parameters.key_usages) = (is_ca, usages.into());
    root.create_issuer_with(parameters)
}

#[test]
fn leaf_in_a_combined_file_issues_no_principal() {
    let root = Authority::new("root");
    for is_ca in [IsCa::ExplicitNoCa, IsCa::NoCa] {
        let leaf = create_issuer(&root, is_ca, &[]);
        let mut server = PemTexts {
            certificate: leaf.intermediates.clone(),
            private_key: leaf.get_key(),
            trust_roots: root.root.clone(),
        };
        let mut forged = leaf.issue(&[INDEX]);
        forged.trust_roots += &leaf.create_own_root();
        let combined = combine_files(server.clone());
        assert_eq!(check_acceptance(&combined, &forged), [false; 2]);
        assert_eq!(
            check_acceptance(&combined, &root.issue(&[INDEX])),
            [true; 2]
        );

        server.trust_roots = server.certificate.clone();
        let error = server.load_with(Clock::new(2031)).unwrap_err().to_string();
        assert!(error.contains("no certificate of an authority"), "{error}");
    }
}

#[test]
fn intermediate_in_a_combined_file_is_trusted_only_through_its_root() {
    let (root, other_root) = (Authority::new("root"), Authority::new("other"));
    let intermediate = root.create_intermediate(2035);
    let load_combined = |trust_roots: &str, year| {
        let mut texts = intermediate.issue(&[SEARCH]);
        texts.trust_roots = trust_roots.into();
        combine_files(texts).load_with(Clock::new(year)).is_ok()
    };
    assert!(load_combined(&root.root, 2031));
    assert!(!load_combined(&root.root, 2036));
    assert!(!load_combined(&other_root.root, 2031));
    // Without any root, the intermediate is the authority that the file names.
    assert!(load_combined("", 2031));
    let mut texts = intermediate.issue(&[SEARCH]);
    texts.trust_roots = other_root.root + &intermediate.intermediates;
    texts.load();
}

#[test]
fn issuer_needs_key_cert_sign_in_any_key_usage() {
    let root = Authority::new("root");
    for (usage, is_expected) in [
        (KeyUsagePurpose::CrlSign, false),
        (KeyUsagePurpose::KeyCertSign, true),
    ] {
        let issuer = create_issuer(&root, IsCa::Ca(BasicConstraints::Unconstrained), &[usage]);
        let mut peer = issuer.issue(&[INDEX]);
        peer.trust_roots += &issuer.create_own_root();
        let mut verifier = root.issue(&[SEARCH]);
        assert_eq!(check_acceptance(&verifier, &peer), [is_expected; 2]);
        verifier.trust_roots += &issuer.intermediates;
        assert_eq!(check_acceptance(&verifier, &peer), [is_expected; 2]);
    }
}

/// See `journal/bugs/uri-name-constraint-refuses-svid.md`.
#[test]
#[should_panic(expected = "cannot check a constraint on URIs")]
fn issuer_may_be_constrained_to_its_trust_domain() {
    const PERMITTED_URI: &[u8] = b"\x30\x11\xa0\x0f\x30\x0d\x86\x0bexample.org";
    let mut parameters = describe_leaf(&[]);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let constraints = CustomExtension::from_oid_content(&[2, 5, 29, 30], PERMITTED_URI.into());
    parameters.custom_extensions.push(constraints);
    let issuer = Authority::new("root").create_issuer_with(parameters);
    issuer.issue(&[SEARCH]).load();
}
