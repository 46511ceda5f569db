//! Mutual TLS 1.3 for tframe: credentials, the exchange that authenticates a connection and exports
//! its secrets, and the policy that binds names and addresses to certificates.
//!
//! 1. [`TlsConfig::read_sources`] reads an endpoint's files, and [`TlsAuthenticator::new`] checks them.
//! 2. An engine runs an [`Exchange`], which does no I/O, on each connection. Its secrets seal the path.
//! 3. [`Policy`] says whether the peer's [`Principal`] may have the name in its hello.
//! 4. A [`Watcher`] reloads the files, signs a new certificate for each path, and marks the paths whose peers are no longer trusted.
//!
//! Applications use `tframe::Config::tls`, not this crate. See `docs/security.md`.
#![forbid(unsafe_code)]

mod authenticator;
mod certificate;
mod config;
mod credentials;
mod exchange;
#[cfg(feature = "issuer")]
#[doc(hidden)]
pub mod fuzzing;
#[cfg(feature = "issuer")]
mod issuer;
mod own_chain;
mod pem;
mod policy;
mod principal;
mod reload;
mod renewal;
mod roots;
mod trust;

pub use authenticator::TlsAuthenticator;
pub use certificate::{CertificateError, PeerCertificate};
pub use config::{Cipher, TlsConfig};
pub use credentials::Credentials;
pub use exchange::{Exchange, ExchangeError};
#[cfg(feature = "issuer")]
pub use issuer::{Issuer, KeyType};
pub use pem::{CredentialError, PemSource, PemSources};
pub use policy::{Mode, Policy, PolicyError};
pub use principal::{Principal, PrincipalError};
pub use reload::{ReloadSource, Reloader, Watcher};
pub use rustls::pki_types::UnixTime;
pub use rustls::time_provider::{DefaultTimeProvider, TimeProvider};
pub use tframe_proto::CipherSuite;
