//! An endpoint's current credentials and policy, as its engines use them, and the peers that they
//! have admitted.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;
use tframe_proto::{AuthenticationError, Authenticator, KeyExchange, PathSecrets, PeerCredential};

use crate::certificate::PeerCertificate;
use crate::config::TlsConfig;
use crate::credentials::Credentials;
use crate::exchange::Exchange;
use crate::pem::{CredentialError, PemSources};
use crate::policy::{Mode, Policy, PolicyError};
use crate::principal::Principal;
use crate::renewal::{
    Binding, RenewalAssembler, get_certified_key, sign_renewal, split_renewal, verify_renewal,
};

/// Further renewals wait for the next review, so that their signatures do not delay the removal of a root.
const MAX_SIGNING_TIME: Duration = Duration::from_millis(400);

/// What every connection of an endpoint refers to.
#[derive(Debug)]
struct Shared {
    principal: Principal,
    policy: Policy,
    peers: Mutex<Vec<Weak<ConnectedPeer>>>,
}

/// The [`Authenticator`] of an endpoint that has a `[tls]` table.
#[derive(Debug)]
pub struct TlsAuthenticator {
    config: TlsConfig,
    clock: Arc<dyn TimeProvider>,
    shared: Arc<Shared>,
    current: Mutex<(Credentials, Arc<PemSources>)>,
    /// Changes only while `current` is locked.
    reload_count: AtomicU64,
    has_stale_peers: AtomicBool,
}

impl TlsAuthenticator {
    /// Checks `sources` as [`Credentials::from_pem`] does. It does not read the files of `config`.
    pub fn new(
        config: &TlsConfig,
        sources: PemSources,
        clock: Arc<dyn TimeProvider>,
    ) -> Result<Self, CredentialError> {
        let credentials = Credentials::from_pem(&sources, config.cipher.into(), clock.clone())?;
        Ok(Self {
            config: config.clone(),
            clock,
            shared: Arc::new(Shared {
                principal: credentials.get_principal().clone(),
                policy: config.build_policy(),
                peers: Mutex::default(),
            }),
            current: Mutex::new((credentials, sources.into())),
            reload_count: 0.into(),
            has_stale_peers: false.into(),
        })
    }

    /// Returns the settings, which never change.
    pub fn get_config(&self) -> &TlsConfig {
        &self.config
    }

    /// Checks that peers with the same policy accept `name` from this endpoint.
    pub fn check_own_name(&self, name: &str) -> Result<(), PolicyError> {
        self.shared.policy.check_name(&self.shared.principal, name)
    }

    /// Returns the credentials of new connections, and how often they have been replaced.
    pub fn get_credentials(&self) -> (Credentials, u64) {
        let current = self.current.lock();
        (current.0.clone(), self.get_reload_count())
    }

    /// Returns the text of the current credentials.
    pub fn get_sources(&self) -> Arc<PemSources> {
        self.current.lock().1.clone()
    }

    /// Returns how often the credentials have been replaced.
    pub fn get_reload_count(&self) -> u64 {
        self.reload_count.load(Ordering::Relaxed)
    }

    /// Uses `sources` for new connections, unless they are invalid or name another principal. Valid
    /// roots are adopted even then, so that a removed one is no longer trusted.
    pub fn replace_sources(&self, sources: Arc<PemSources>) -> Result<(), CredentialError> {
        match self.load_credentials(&sources) {
            Ok(credentials) => {
                self.adopt_credentials(credentials, sources);
                Ok(())
            }
            Err(error) => {
                let (credentials, own_sources) = self.current.lock().clone();
                if let Ok(Some(credentials)) = credentials.replace_roots(&sources.trust_roots) {
                    let sources = own_sources.with_roots(sources.trust_roots.clone());
                    self.adopt_credentials(credentials, sources.into());
                }
                Err(error)
            }
        }
    }

    fn load_credentials(&self, sources: &PemSources) -> Result<Credentials, CredentialError> {
        let suite = self.config.cipher.into();
        let credentials = Credentials::from_pem(sources, suite, self.clock.clone())?;
        let (old, new) = (&self.shared.principal, credentials.get_principal());
        if old != new {
            return Err(sources.certificate.build_error(format!(
                "its principal is {new}, and the endpoint's is {old}; restart the endpoint to change it"
            )));
        }
        Ok(credentials)
    }

    fn adopt_credentials(&self, credentials: Credentials, sources: Arc<PemSources>) {
        let mut current = self.current.lock();
        *current = (credentials, sources);
        self.reload_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns whether the endpoint's own chain has expired. Like a reload, only the reloader calls it.
    pub(crate) fn check_own_expiry(&self) -> bool {
        let (mut credentials, _) = self.get_credentials();
        if credentials.read_clock() <= credentials.get_valid_until() {
            return false;
        }
        let is_expired = credentials.review_own_chain().is_err();
        self.current.lock().0 = credentials;
        is_expired
    }

    /// Marks the connections that the engines must replace, and signs renewals for the others. After a reload
    /// it verifies every peer's chain, so it must not run on an engine's thread.
    pub fn review_peers(&self) {
        let peers = Vec::from_iter(self.shared.peers.lock().iter().filter_map(Weak::upgrade));
        let (credentials, reload_count) = self.get_credentials();
        for peer in &peers {
            if peer.is_stale() || !peer.review(&credentials, reload_count) {
                peer.is_stale.store(true, Ordering::Relaxed);
                self.has_stale_peers.store(true, Ordering::Release);
            }
        }
        let deadline = Instant::now() + MAX_SIGNING_TIME;
        for peer in peers.iter().filter(|peer| !peer.is_stale()) {
            if peer.prepare_renewal(&credentials) && Instant::now() >= deadline {
                break;
            }
        }
        let needs_engine = |peer: &Arc<ConnectedPeer>| {
            peer.is_stale() || !peer.own_renewal.lock().parts.is_empty()
        };
        (self.has_stale_peers).store(peers.iter().any(needs_engine), Ordering::Release);
    }
}

impl Authenticator for TlsAuthenticator {
    fn is_required(&self) -> bool {
        self.config.mode == Mode::Required
    }

    fn get_principal(&self) -> &str {
        self.shared.principal.as_str()
    }

    fn begin_exchange(
        &self,
        is_initiator: bool,
    ) -> Result<Box<dyn KeyExchange>, AuthenticationError> {
        let (credentials, reload_count) = self.get_credentials();
        Ok(Box::new(PeerExchange {
            exchange: Exchange::new(&credentials, is_initiator)?,
            shared: self.shared.clone(),
            reload_count,
            own_key: get_certified_key(&credentials),
        }))
    }

    fn has_stale_credentials(&self) -> bool {
        self.has_stale_peers.load(Ordering::Acquire)
    }
}

struct PeerExchange {
    exchange: Exchange,
    shared: Arc<Shared>,
    reload_count: u64,
    own_key: Arc<CertifiedKey>,
}

impl KeyExchange for PeerExchange {
    fn handle_input(
        &mut self,
        bytes: &[u8],
    ) -> Result<Option<Arc<dyn PeerCredential>>, AuthenticationError> {
        let Some(certificate) = self.exchange.handle_input(bytes)? else {
            return Ok(None);
        };
        let peer = Arc::new(ConnectedPeer {
            principal: certificate.get_principal().clone(),
            shared: self.shared.clone(),
            verification: Mutex::new((certificate, self.reload_count)),
            binding: self.exchange.export_binding()?,
            own_renewal: Mutex::new(OwnRenewal {
                key: self.own_key.clone(),
                serial: 0,
                parts: Vec::new(),
            }),
            assembler: Mutex::default(),
            is_stale: false.into(),
        });
        let mut peers = self.shared.peers.lock();
        if peers.len() == peers.capacity() {
            peers.retain(|other| other.strong_count() > 0);
            let live_count = peers.len();
            peers.reserve(live_count);
        }
        peers.push(Arc::downgrade(&peer));
        Ok(Some(peer))
    }

    fn take_output(&mut self) -> Vec<u8> {
        self.exchange.take_output()
    }

    fn export_secrets(&mut self, context: &[u8]) -> Result<PathSecrets, AuthenticationError> {
        Ok(self.exchange.export_secrets(context)?)
    }
}

/// The peer of one connection.
struct ConnectedPeer {
    principal: Principal,
    shared: Arc<Shared>,
    /// Its chain, and the reload count of the roots that have last accepted it.
    verification: Mutex<(PeerCertificate, u64)>,
    binding: Binding,
    own_renewal: Mutex<OwnRenewal>,
    assembler: Mutex<RenewalAssembler>,
    is_stale: AtomicBool,
}

/// The chain that this endpoint has last presented on a connection.
struct OwnRenewal {
    key: Arc<CertifiedKey>,
    serial: u32,
    /// The parts that no engine has taken yet.
    parts: Vec<Box<[u8]>>,
}

impl ConnectedPeer {
    /// Returns whether the connection may continue. The peer's renewal is verified only when its previous chain
    /// fails, so its roots may arrive later, and a peer cannot cause further verifications.
    fn review(&self, credentials: &Credentials, reload_count: u64) -> bool {
        let (mut verification, now) = (self.verification.lock(), credentials.read_clock());
        if verification.1 == reload_count && now <= verification.0.get_valid_until() {
            return true;
        }
        let result = credentials.verify_peer(&verification.0).or_else(|error| {
            let renewal = self.assembler.lock().renewal.take().ok_or(error)?;
            verify_renewal(credentials, &self.binding, &verification.0, &renewal)
        });
        match result {
            Ok(certificate) => *verification = (certificate, reload_count),
            Err(error) => {
                let (principal, cause) = (self.principal.as_str(), error.to_string());
                tracing::info!(target: "tframe", principal, cause, "a peer must authenticate again");
                return false;
            }
        }
        true
    }

    /// Returns whether it has signed a renewal, because the peer lacks the chain of `credentials`.
    fn prepare_renewal(&self, credentials: &Credentials) -> bool {
        let key = get_certified_key(credentials);
        if self.own_renewal.lock().key.cert == key.cert {
            return false;
        }
        // An engine takes the lock too, so it is not held during the signature.
        let is_initiator = !self.verification.lock().0.is_initiator;
        if let Some(bytes) = sign_renewal(&key, &self.binding, is_initiator) {
            let mut own = self.own_renewal.lock();
            own.serial += 1;
            (own.key, own.parts) = (key, split_renewal(own.serial, &bytes));
        }
        true
    }
}

impl PeerCredential for ConnectedPeer {
    fn get_principal(&self) -> &str {
        self.principal.as_str()
    }

    fn check_name(&self, explicit_name: Option<&str>) -> Result<(), AuthenticationError> {
        let (policy, principal) = (&self.shared.policy, &self.principal);
        // An endpoint finds its own addresses by connecting to itself.
        Ok(match *principal == self.shared.principal {
            true => explicit_name.map_or(Ok(()), |name| policy.check_name(principal, name)),
            false => policy.check_peer(principal, explicit_name),
        }?)
    }

    fn check_address(&self, address: IpAddr) -> Result<(), AuthenticationError> {
        Ok(self.shared.policy.check_address(&self.principal, address)?)
    }

    fn is_stale(&self) -> bool {
        self.is_stale.load(Ordering::Relaxed)
    }

    fn take_renewal_parts(&self) -> Vec<Box<[u8]>> {
        std::mem::take(&mut self.own_renewal.lock().parts)
    }

    fn handle_renewal_part(&self, part: &[u8]) {
        self.assembler.lock().add_part(part);
    }
}
