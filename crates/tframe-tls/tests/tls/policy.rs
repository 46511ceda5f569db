//! Modes, names and addresses.

use tframe_tls::{Policy, PolicyError, Principal};

use crate::support::{INDEX, SEARCH};

fn get_principals() -> [Principal; 2] {
    [SEARCH, INDEX].map(|text| text.parse().unwrap())
}

#[test]
fn each_name_has_at_most_one_owner() {
    let policy: Policy = toml::from_str(&format!(
        r#"name_owners = {{ "shard-" = "{INDEX}", "shard-9" = "{SEARCH}", "{SEARCH}#old" = "{INDEX}" }}"#
    ))
    .unwrap();
    for (name, expected) in [
        (SEARCH.into(), [true, false]),
        (format!("{SEARCH}#1"), [true, false]),
        (format!("{INDEX}#{SEARCH}#1"), [false, true]),
        (format!("{SEARCH}-2"), [false, false]),
        (format!("{SEARCH}/1"), [false, false]),
        (format!("{SEARCH}#old-1"), [false, true]),
        ("shard-1".into(), [false, true]),
        ("shard-90".into(), [true, false]),
        ("shard".into(), [false, false]),
    ] {
        let results =
            get_principals().map(|principal| policy.check_peer(&principal, Some(&name)).is_ok());
        assert_eq!(results, expected, "{name}");
    }
}

#[test]
fn only_listed_principals_connect_whatever_their_name() {
    let [search, index] = get_principals();
    assert_eq!(Policy::default().check_peer(&index, None), Ok(()));
    let policy: Policy = toml::from_str(&format!(r#"allowed_principals = ["{SEARCH}"]"#)).unwrap();
    assert_eq!(policy.check_peer(&search, None), Ok(()));
    for name in [None, Some(INDEX)] {
        assert_eq!(
            policy.check_peer(&index, name),
            Err(PolicyError::NotAllowed(index.clone()))
        );
    }
    let policy: Policy = toml::from_str("allowed_principals = []").unwrap();
    assert!(policy.check_peer(&search, None).is_err());
}

/// Each case has an address, and whether each of `get_principals` may answer there.
#[track_caller]
fn assert_answers(policy: &Policy, cases: &[(&str, [bool; 2])]) {
    for &(address, expected) in cases {
        let address = address.parse().unwrap();
        let results =
            get_principals().map(|principal| policy.check_address(&principal, address).is_ok());
        assert_eq!(results, expected, "{address}");
    }
}

#[test]
fn the_longest_subnet_says_who_answers_at_an_address() {
    let policy: Policy = toml::from_str(&format!(
        r#"[expected_principals]
        "192.0.2.0/24" = ["{SEARCH}"]
        "192.0.2.128/25" = ["{INDEX}"]
        "2001:db8::/32" = []"#
    ))
    .unwrap();
    assert_answers(
        &policy,
        &[
            ("192.0.2.1", [true, false]),
            ("::ffff:192.0.2.1", [true, false]),
            ("192.0.2.200", [false, true]),
            ("2001:db8::1", [false, false]),
            ("198.51.100.1", [true, true]),
        ],
    );
}

#[test]
fn a_subnet_of_mapped_addresses_restricts_ipv4_peers() {
    let policy: Policy = toml::from_str(&format!(
        r#"[expected_principals]
        "192.0.2.0/24" = ["{SEARCH}"]
        "::ffff:192.0.2.128/121" = ["{INDEX}"]
        "192.0.2.192/26" = []
        "::/0" = []"#
    ))
    .unwrap();
    assert_answers(
        &policy,
        &[
            ("192.0.2.1", [true, false]),
            ("192.0.2.129", [false, true]),
            ("192.0.2.200", [false, false]),
            ("198.51.100.1", [true, true]),
        ],
    );
}

#[test]
fn two_spellings_of_one_subnet_both_apply() {
    let policy: Policy = toml::from_str(&format!(
        r#"[expected_principals]
        "192.0.2.0/24" = ["{SEARCH}"]
        "192.0.2.9/24" = ["{SEARCH}", "{INDEX}"]"#
    ))
    .unwrap();
    assert_answers(&policy, &[("192.0.2.1", [true, false])]);
}

#[test]
fn a_setting_that_no_certificate_could_match_is_an_error() {
    for (text, expected) in [
        (r#"allowed_principals = ["*.example.org"]"#, "wildcard"),
        (
            r#"name_owners = { a = "spiffe://example.org/a#1" }"#,
            "`#` or `*`",
        ),
        ("allowed_principal = []", "unknown field"),
    ] {
        let message = toml::from_str::<Policy>(text).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
