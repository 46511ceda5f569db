//! Reading PEM files as editors and other tools save them, without quoting them in errors.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use zeroize::Zeroizing;

const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
const SECTION_START: &[u8] = b"-----BEGIN ";

/// A file or a value that cannot serve as a credential. It never quotes the contents.
#[derive(Debug, thiserror::Error)]
#[error("{origin}: {cause}")]
pub struct CredentialError {
    origin: String,
    cause: String,
}

/// PEM text, which is zeroized when it is dropped.
#[derive(Clone, PartialEq, Eq)]
pub struct PemSource {
    origin: String,
    text: Zeroizing<Vec<u8>>,
}

impl PemSource {
    /// A longer text is refused.
    pub const MAX_BYTES: usize = 1 << 20;

    /// Errors name `origin` as the source of `text`.
    pub fn new(origin: String, text: Vec<u8>) -> Self {
        let text = Zeroizing::new(text);
        Self { origin, text }
    }

    /// Returns what errors call this source.
    pub fn get_origin(&self) -> &str {
        &self.origin
    }

    /// Returns the text, which may be a private key.
    pub fn expose_text(&self) -> &[u8] {
        &self.text
    }

    pub(crate) fn read_file(setting: &str, path: &Path) -> Result<Self, CredentialError> {
        let mut source = Self::new(format!("{setting} {path:?}"), Vec::new());
        let limit = Self::MAX_BYTES as u64 + 1;
        let result = fs::metadata(path).and_then(|metadata| {
            // A pipe would block the next reload.
            if !metadata.is_file() {
                return Err(io::Error::other("it is not a regular file"));
            }
            // With enough capacity, reading leaves no copy of a key behind.
            source.text.reserve(metadata.len().min(limit) as usize + 1);
            File::open(path)?.take(limit).read_to_end(&mut source.text)
        });
        result.map_err(|error| source.build_error(error))?;
        Ok(source)
    }

    pub(crate) fn build_error(&self, cause: impl ToString) -> CredentialError {
        let (origin, cause) = (self.origin.clone(), cause.to_string());
        CredentialError { origin, cause }
    }

    fn has_text(&self, part: &[u8]) -> bool {
        self.text.windows(part.len()).any(|bytes| bytes == part)
    }

    /// Starts every section on a line of its own. The parser would silently skip one that follows a
    /// byte order mark, indentation, or a concatenated file without a final line feed.
    fn normalize_text(&self) -> Zeroizing<Vec<u8>> {
        let mut output = Zeroizing::new(Vec::with_capacity(2 * self.text.len() + 1));
        for line in self.text.split(|byte| b"\r\n".contains(byte)) {
            let mut line = line
                .strip_prefix(BYTE_ORDER_MARK)
                .unwrap_or(line)
                .trim_ascii();
            if line.starts_with(b"-----END ")
                && let Some(index) =
                    (line.windows(SECTION_START.len())).position(|bytes| bytes == SECTION_START)
            {
                output.extend_from_slice(&line[..index]);
                output.push(b'\n');
                line = &line[index..];
            }
            output.extend_from_slice(line);
            output.push(b'\n');
        }
        output
    }

    /// Returns one or more sections of type `T`, and otherwise an error that says `absence`.
    fn parse_sections<T: PemObject>(&self, absence: &str) -> Result<Vec<T>, CredentialError> {
        if self.text.len() > Self::MAX_BYTES {
            return Err(self.build_error(format!("it is larger than {} bytes", Self::MAX_BYTES)));
        }
        // The parser's own messages quote the text.
        let cause = match T::pem_slice_iter(&self.normalize_text()).collect::<Result<Vec<T>, _>>() {
            Ok(sections) if !sections.is_empty() => return Ok(sections),
            Ok(_) => match self.text[..] {
                [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => "it is UTF-16; save it as UTF-8",
                // An ASN.1 sequence with a length that is not text, or that of a short key.
                [0x30, 0x80..=0x83, ..] | [0x30, _, 0x02, 0x01, ..] => {
                    "it is DER or PKCS #12; convert it to PEM with `openssl x509`, `openssl pkey` or `openssl pkcs12`"
                }
                _ => absence,
            },
            Err(pem::Error::MissingSectionEnd { .. }) => {
                "a PEM section has no END line; the file may be partly written"
            }
            Err(_) if self.has_text(b"Proc-Type: 4,ENCRYPTED") => ENCRYPTED_KEY,
            Err(_) => "a PEM section is malformed",
        };
        Err(self.build_error(cause))
    }

    pub(crate) fn parse_certificates(
        &self,
    ) -> Result<Vec<CertificateDer<'static>>, CredentialError> {
        // The parser would skip these sections.
        let has_section =
            |label: &&str| self.has_text(format!("-----BEGIN {label}-----").as_bytes());
        if let Some(label) = ["TRUSTED CERTIFICATE", "X509 CERTIFICATE"]
            .into_iter()
            .find(has_section)
        {
            return Err(self.build_error(format!(
                "it has a PEM section of type {label}; convert each with `openssl x509 -in FILE`"
            )));
        }
        self.parse_sections("it has no PEM section of type CERTIFICATE")
    }

    pub(crate) fn parse_key(&self) -> Result<PrivateKeyDer<'static>, CredentialError> {
        let keys = self.parse_sections(match self.has_text(b"BEGIN ENCRYPTED PRIVATE KEY") {
            true => ENCRYPTED_KEY,
            false => "it has no PEM section of type PRIVATE KEY, EC PRIVATE KEY or RSA PRIVATE KEY",
        })?;
        let [key] = <[_; 1]>::try_from(keys).map_err(|keys| {
            self.build_error(format!(
                "it has {} private keys, but may have only one",
                keys.len()
            ))
        })?;
        Ok(key)
    }
}

const ENCRYPTED_KEY: &str = "the private key is encrypted; write an unencrypted one with `openssl pkey -in FILE -out NEW_FILE`";

impl fmt::Debug for PemSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter
            .debug_struct("PemSource")
            .field("origin", &self.origin))
        .finish_non_exhaustive()
    }
}

/// The contents of the files of a [`TlsConfig`](crate::TlsConfig).
#[derive(Debug, PartialEq, Eq)]
pub struct PemSources {
    /// The endpoint's certificate and its intermediate certificates.
    pub certificate: PemSource,
    /// Its private key.
    pub private_key: PemSource,
    /// The authorities.
    pub trust_roots: PemSource,
}

impl PemSources {
    /// Returns this certificate and key with other `trust_roots`.
    pub(crate) fn with_roots(&self, trust_roots: PemSource) -> Self {
        Self {
            certificate: self.certificate.clone(),
            private_key: self.private_key.clone(),
            trust_roots,
        }
    }
}
