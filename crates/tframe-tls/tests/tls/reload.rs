//! When changed files are adopted.

use std::fs;

use tframe_tls::{ReloadSource, Reloader, TlsAuthenticator, TlsConfig};

use crate::support::{Authority, Clock, INDEX, SEARCH, get_time, run_exchange};

#[test]
fn files_are_adopted_once_they_are_valid_and_have_been_the_same_twice() {
    let (directory, authority) = (tempfile::tempdir().unwrap(), Authority::new("root"));
    let path = directory.path().join("bundle.pem");
    let write_bundle = |with_key: bool| {
        let texts = authority.issue(&[SEARCH]);
        let key = if with_key { &texts.private_key[..] } else { "" };
        fs::write(&path, texts.certificate + &texts.trust_roots + key).unwrap();
    };
    write_bundle(true);
    let config = TlsConfig::new(&path, &path, &path);
    let authenticator =
        TlsAuthenticator::new(&config, config.read_sources().unwrap(), Clock::new(2031));
    let reloader = Reloader::new(authenticator.unwrap(), ReloadSource::Files);
    let poll_twice = || {
        [(); 2].map(|()| {
            reloader.poll();
            (
                reloader.get_authenticator().get_reload_count(),
                reloader.get_error().is_some(),
            )
        })
    };
    assert_eq!(poll_twice(), [(0, false); 2]);
    write_bundle(false);
    assert_eq!(poll_twice(), [(0, false), (0, true)]);
    fs::remove_file(&path).unwrap();
    assert_eq!(poll_twice(), [(0, true); 2]);
    write_bundle(true);
    assert_eq!(poll_twice(), [(0, false), (1, false)]);
    assert_eq!(poll_twice(), [(1, false); 2]);
}

#[test]
fn removed_root_is_not_trusted_whatever_the_state_of_the_certificate_and_key() {
    let (own_root, other_root) = (Authority::new("own"), Authority::new("other"));
    let texts = (own_root.issue(&[SEARCH])).add_root(&other_root);
    let breakages: [&dyn Fn(&TlsConfig); 4] = [
        &|config| fs::remove_file(&config.certificate).unwrap(),
        &|config| fs::write(&config.certificate, "partial").unwrap(),
        &|config| fs::write(&config.private_key, own_root.get_key()).unwrap(),
        // The remaining root has not issued the certificate.
        &|_| {},
    ];
    for (index, break_files) in breakages.into_iter().enumerate() {
        let directory = tempfile::tempdir().unwrap();
        let mut config = TlsConfig::new("certificate", "key", "roots");
        config.resolve_paths(directory.path());
        fs::write(&config.certificate, &texts.certificate).unwrap();
        fs::write(&config.private_key, &texts.private_key).unwrap();
        fs::write(&config.trust_roots, &texts.trust_roots).unwrap();
        let authenticator =
            TlsAuthenticator::new(&config, config.read_sources().unwrap(), Clock::new(2031));
        let reloader = Reloader::new(authenticator.unwrap(), ReloadSource::Files);
        let is_trusted = |root: &Authority| {
            let peer = root.issue(&[INDEX]).add_root(&own_root).load();
            let (own, _) = reloader.get_authenticator().get_credentials();
            run_exchange([&peer, &own])[1].authentication.is_some()
        };
        let (kept_root, removed_root) = match index {
            3 => (&other_root, &own_root),
            _ => (&own_root, &other_root),
        };
        assert!(is_trusted(removed_root));
        break_files(&config);
        fs::write(&config.trust_roots, &kept_root.root).unwrap();
        reloader.poll();
        for _ in 0..3 {
            reloader.poll();
            assert!(
                is_trusted(kept_root) && !is_trusted(removed_root),
                "{index}"
            );
            assert!(reloader.get_error().is_some(), "{index}");
            assert_eq!(reloader.get_authenticator().get_reload_count(), 1);
        }
    }
}

#[test]
fn expiry_of_an_unused_certificate_is_not_that_of_the_chain() {
    let (authority, clock) = (Authority::new("root"), Clock::new(2031));
    let mut texts = authority.issue(&[SEARCH]);
    texts.certificate += &authority.create_intermediate(2035).intermediates;
    let config = TlsConfig::new("", "", "");
    let authenticator = TlsAuthenticator::new(&config, texts.build_sources(), clock.clone());
    let reloader = Reloader::new(authenticator.unwrap(), ReloadSource::Submissions);
    for year in [2036, 2041] {
        clock.set_seconds(get_time(year).as_secs());
        reloader.poll();
        let (credentials, _) = reloader.get_authenticator().get_credentials();
        assert_eq!(credentials.get_valid_until(), get_time(2040));
    }
}

#[test]
fn appended_chain_outlasts_a_leaf_that_expires_with_its_intermediate() {
    let (root, key) = (Authority::new("root"), rcgen::KeyPair::generate().unwrap());
    let [mut texts, renewal] = [2035, 2045].map(|end_year| {
        let mut parameters = crate::support::describe_leaf(&[SEARCH]);
        parameters.not_after = rcgen::date_time_ymd(end_year, 1, 1);
        (root.create_intermediate(end_year)).issue_with(&parameters, &key)
    });
    texts.certificate += &renewal.certificate;
    let (config, clock) = (TlsConfig::new("", "", ""), Clock::new(2031));
    let authenticator = TlsAuthenticator::new(&config, texts.build_sources(), clock.clone());
    let reloader = Reloader::new(authenticator.unwrap(), ReloadSource::Submissions);
    clock.set_seconds(get_time(2036).as_secs());
    reloader.poll();
    let (credentials, _) = reloader.get_authenticator().get_credentials();
    assert_eq!(credentials.get_valid_until(), get_time(2045));
}

#[test]
fn appended_renewal_is_adopted_when_it_begins() {
    let (authority, key) = (Authority::new("root"), rcgen::KeyPair::generate().unwrap());
    let mut parameters = crate::support::describe_leaf(&[SEARCH]);
    let mut texts = authority.issue_with(&parameters, &key);
    parameters.not_before = rcgen::date_time_ymd(2035, 1, 1);
    parameters.not_after = rcgen::date_time_ymd(2045, 1, 1);
    texts.certificate += &authority.issue_with(&parameters, &key).certificate;
    let (config, clock) = (TlsConfig::new("", "", ""), Clock::new(2031));
    let authenticator = TlsAuthenticator::new(&config, texts.build_sources(), clock.clone());
    let reloader = Reloader::new(authenticator.unwrap(), ReloadSource::Submissions);
    for (year, expected) in [(2034, (2040, 0)), (2035, (2045, 1)), (2036, (2045, 1))] {
        clock.set_seconds(get_time(year).as_secs());
        reloader.poll();
        let (credentials, count) = reloader.get_authenticator().get_credentials();
        assert_eq!(
            (credentials.get_valid_until(), count),
            (get_time(expected.0), expected.1)
        );
    }
}
