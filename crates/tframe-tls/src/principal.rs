//! The identity that a certificate proves.

use std::fmt;
use std::sync::Arc;

use rustls::pki_types::DnsName;
use serde::{Deserialize, Serialize};

/// A principal must be usable as an endpoint's name.
const MAX_BYTES: usize = 255;

/// Separates a principal from the instance in an endpoint's name.
pub(crate) const INSTANCE_SEPARATOR: char = '#';

/// A URI such as `spiffe://example.org/search`, or a DNS name in lower case. Only a URI has a colon,
/// so neither kind can pose as the other. It is printable ASCII.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct Principal(Arc<str>);

/// Text that is no principal.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not a principal: {cause}")]
pub struct PrincipalError {
    /// At most `MAX_BYTES` characters.
    text: String,
    cause: &'static str,
}

impl PrincipalError {
    fn new(text: &str, cause: &'static str) -> Self {
        let text = text.chars().take(MAX_BYTES).collect();
        Self { text, cause }
    }
}

impl Principal {
    pub(crate) fn from_uri(uri: &str) -> Result<Self, PrincipalError> {
        let is_scheme = |scheme: &str| {
            scheme.starts_with(|first: char| first.is_ascii_alphabetic())
                && (scheme.bytes())
                    .all(|byte| byte.is_ascii_alphanumeric() || b"+-.".contains(&byte))
        };
        let cause = if uri.len() > MAX_BYTES {
            "it is longer than 255 bytes"
        } else if !uri.split_once(':').is_some_and(|parts| is_scheme(parts.0)) {
            "a URI must start with a scheme"
        } else if !uri.bytes().all(|byte| byte.is_ascii_graphic()) {
            "a URI must be printable ASCII without spaces"
        } else if uri.contains([INSTANCE_SEPARATOR, '*']) {
            "it contains `#` or `*`"
        } else {
            return Ok(Self(uri.into()));
        };
        Err(PrincipalError::new(uri, cause))
    }

    pub(crate) fn from_dns_name(name: &str) -> Result<Self, PrincipalError> {
        match DnsName::try_from(name) {
            Ok(_) => Ok(Self(name.to_ascii_lowercase().into())),
            Err(_) => Err(PrincipalError::new(
                name,
                "it is not a DNS name, or it has a wildcard",
            )),
        }
    }

    /// Returns the text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl std::str::FromStr for Principal {
    type Err = PrincipalError;

    fn from_str(text: &str) -> Result<Self, PrincipalError> {
        if text.contains(':') {
            Self::from_uri(text)
        } else {
            Self::from_dns_name(text)
        }
    }
}

impl TryFrom<String> for Principal {
    type Error = PrincipalError;

    fn try_from(text: String) -> Result<Self, PrincipalError> {
        text.parse()
    }
}

impl Serialize for Principal {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.0)
    }
}

impl fmt::Display for Principal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}
