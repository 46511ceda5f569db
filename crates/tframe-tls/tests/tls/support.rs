//! Certificate authorities, a clock, and a connection in memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, DnType, IsCa, KeyPair,
    SanType, date_time_ymd,
};
use tframe_proto::PathSecrets;
use tframe_tls::{
    CipherSuite, CredentialError, Credentials, Exchange, ExchangeError, PeerCertificate, PemSource,
    PemSources, TimeProvider, UnixTime,
};

pub const SEARCH: &str = "spiffe://example.org/search";
pub const INDEX: &str = "spiffe://example.org/index";

/// Returns the first second of `year`.
pub fn get_time(year: i32) -> UnixTime {
    let seconds = date_time_ymd(year, 1, 1).unix_timestamp();
    UnixTime::since_unix_epoch(Duration::from_secs(seconds as u64))
}

#[derive(Debug)]
pub struct Clock(AtomicU64);

impl Clock {
    pub fn new(year: i32) -> Arc<Self> {
        Arc::new(Self(get_time(year).as_secs().into()))
    }

    pub fn set_seconds(&self, seconds: u64) {
        self.0.store(seconds, Ordering::Relaxed);
    }
}

impl TimeProvider for Clock {
    fn current_time(&self) -> Option<UnixTime> {
        let seconds = self.0.load(Ordering::Relaxed);
        Some(UnixTime::since_unix_epoch(Duration::from_secs(seconds)))
    }
}

/// Returns the parameters of a certificate that is valid from 2030 to 2040. A name with a colon is a URI.
pub fn describe_leaf(names: &[&str]) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.subject_alt_names =
        Vec::from_iter(names.iter().map(|&name| match name.contains(':') {
            true => SanType::URI(name.try_into().unwrap()),
            false => SanType::DnsName(name.try_into().unwrap()),
        }));
    parameters.not_before = date_time_ymd(2030, 1, 1);
    parameters.not_after = date_time_ymd(2040, 1, 1);
    parameters
}

pub struct Authority {
    issuer: CertifiedIssuer<'static, KeyPair>,
    name: DistinguishedName,
    pub root: String,
    /// The certificates between a leaf and the root.
    pub intermediates: String,
}

impl Authority {
    fn describe_authority(name: &str, end_year: i32) -> CertificateParams {
        let mut parameters = describe_leaf(&[]);
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.not_after = date_time_ymd(end_year, 1, 1);
        parameters
    }

    pub fn new(name: &str) -> Self {
        let (parameters, key) = (
            Self::describe_authority(name, 2050),
            KeyPair::generate().unwrap(),
        );
        let issuer = CertifiedIssuer::self_signed(parameters.clone(), key).unwrap();
        Self {
            name: parameters.distinguished_name,
            root: issuer.pem(),
            intermediates: String::new(),
            issuer,
        }
    }

    pub fn create_intermediate(&self, end_year: i32) -> Self {
        self.create_issuer_with(Self::describe_authority("intermediate", end_year))
    }

    pub fn create_issuer_with(&self, parameters: CertificateParams) -> Self {
        let key = KeyPair::generate().unwrap();
        let issuer = CertifiedIssuer::signed_by(parameters.clone(), key, &self.issuer).unwrap();
        Self {
            name: parameters.distinguished_name,
            root: self.root.clone(),
            intermediates: issuer.pem() + &self.intermediates,
            issuer,
        }
    }

    pub fn get_key(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Returns a root with this issuer's name and key.
    pub fn create_own_root(&self) -> String {
        let mut parameters = Self::describe_authority("", 2050);
        parameters.distinguished_name = self.name.clone();
        parameters.self_signed(self.issuer.key()).unwrap().pem()
    }

    pub fn issue_with(&self, parameters: &CertificateParams, key: &KeyPair) -> PemTexts {
        let leaf = parameters.signed_by(key, &self.issuer).unwrap();
        PemTexts {
            certificate: leaf.pem() + &self.intermediates,
            private_key: key.serialize_pem(),
            trust_roots: self.root.clone(),
        }
    }

    pub fn issue(&self, names: &[&str]) -> PemTexts {
        self.issue_with(&describe_leaf(names), &KeyPair::generate().unwrap())
    }
}

#[derive(Clone)]
pub struct PemTexts {
    pub certificate: String,
    pub private_key: String,
    pub trust_roots: String,
}

impl PemTexts {
    pub fn build_sources(&self) -> PemSources {
        let build_source = |origin: &str, text: &str| PemSource::new(origin.into(), text.into());
        PemSources {
            certificate: build_source("certificate", &self.certificate),
            private_key: build_source("private_key", &self.private_key),
            trust_roots: build_source("trust_roots", &self.trust_roots),
        }
    }

    pub fn load_with(&self, clock: Arc<Clock>) -> Result<Credentials, CredentialError> {
        Credentials::from_pem(&self.build_sources(), CipherSuite::Aes128Gcm, clock)
    }

    /// Returns credentials whose clock shows 2031.
    pub fn load(&self) -> Credentials {
        self.load_with(Clock::new(2031)).unwrap()
    }

    pub fn add_root(mut self, authority: &Authority) -> Self {
        self.trust_roots += &authority.root;
        self
    }
}

#[derive(Debug)]
pub struct Authentication {
    pub peer: PeerCertificate,
    pub secrets: PathSecrets,
}

impl Authentication {
    /// Exports the secrets of an exchange that has just returned `peer`, and requires that only this export succeeds.
    pub fn new(exchange: &mut Exchange, peer: PeerCertificate) -> Self {
        let secrets = exchange.export_secrets(b"offers").unwrap();
        exchange.export_secrets(b"offers").unwrap_err();
        Self { peer, secrets }
    }
}

/// One side's authentication, and the error that may have followed it.
#[derive(Debug, Default)]
pub struct Outcome {
    pub authentication: Option<Authentication>,
    pub error: Option<ExchangeError>,
}

/// Runs an exchange until both sides are silent, and returns the initiator's and the responder's
/// outcome. `forward` turns each flight into the reads that arrive.
pub fn run_exchange_with(
    credentials: [&Credentials; 2],
    mut forward: impl FnMut(Vec<u8>) -> Vec<Vec<u8>>,
) -> [Outcome; 2] {
    let mut sides = [0, 1].map(|side| Exchange::new(credentials[side], side == 0).unwrap());
    let mut outcomes: [Outcome; 2] = Default::default();
    for sender in [0, 1].into_iter().cycle() {
        let (flight, outcome) = (sides[sender].take_output(), &mut outcomes[1 - sender]);
        if flight.is_empty() {
            break;
        }
        for bytes in forward(flight) {
            match sides[1 - sender].handle_input(&bytes) {
                Ok(Some(peer)) => {
                    let result = Authentication::new(&mut sides[1 - sender], peer);
                    assert!(outcome.authentication.replace(result).is_none())
                }
                Ok(None) => {}
                Err(error) => outcome.error = Some(error),
            }
        }
    }
    outcomes
}

pub fn run_exchange(credentials: [&Credentials; 2]) -> [Outcome; 2] {
    run_exchange_with(credentials, |flight| vec![flight])
}

/// Requires that both sides have succeeded, with the same secrets.
pub fn unwrap_outcomes(outcomes: [Outcome; 2]) -> [Authentication; 2] {
    let [initiator, responder] = outcomes.map(|outcome| {
        assert_eq!(outcome.error, None);
        outcome.authentication.unwrap()
    });
    let fingerprint = initiator.secrets.compute_fingerprint();
    assert_eq!(fingerprint, responder.secrets.compute_fingerprint());
    [initiator, responder]
}
