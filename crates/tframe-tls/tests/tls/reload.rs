//! When changed files are adopted.

use std::fs;

use tframe_tls::{ReloadSource, Reloader, TlsAuthenticator, TlsConfig};

use crate::support::{Authority, Clock, SEARCH};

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
