//! Mutual TLS 1.3 for tframe: credentials, the exchange that authenticates a connection and exports
//! its secrets, and the policy that binds names and addresses to certificates.
//!
//! **No endpoint uses this crate yet**, because the handshake does not carry its bytes. See
//! `journal/tls-exchange.md`.
//!
//! 1. [`Credentials::load`] reads and checks an endpoint's files.
//! 2. Each connection runs an [`Exchange`], which does no I/O, until it yields an [`Authentication`].
//! 3. Its secrets seal the path, and [`Policy`] says whether its [`Principal`] may have the name in
//!    the peer's hello.
#![forbid(unsafe_code)]

mod certificate;
mod credentials;
mod exchange;
mod policy;
mod principal;
mod trust;

pub use certificate::{CertificateError, PeerCertificate};
pub use credentials::{CredentialError, CredentialFiles, Credentials, PemSource, PemSources};
pub use exchange::{Authentication, Exchange, ExchangeError};
pub use policy::{Mode, Policy, PolicyError, Protection};
pub use principal::{Principal, PrincipalError};
pub use rustls::pki_types::UnixTime;
pub use rustls::time_provider::{DefaultTimeProvider, TimeProvider};
pub use tframe_proto::CipherSuite;
