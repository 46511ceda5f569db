//! One side of a mutual TLS 1.3 handshake, without I/O.

use std::net::Ipv4Addr;

use rustls::pki_types::{ServerName, UnixTime};
use rustls::{AlertDescription, ClientConnection, Connection, ServerConnection};
use tframe_proto::{CipherSuite, PathSecrets};

use crate::certificate::{CertificateError, PeerCertificate};
use crate::credentials::{ALPN_PROTOCOL, Credentials};
use crate::renewal::{BINDING_LABEL, Binding};

/// Why an exchange has failed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum ExchangeError {
    /// This side does not accept the peer's certificate.
    #[error("the peer's certificate is refused: {0}")]
    Certificate(#[from] CertificateError),
    /// The peer has ended the exchange, usually because it does not accept this side's certificate.
    #[error("the peer has refused the TLS handshake with the alert {0:?}")]
    Refused(AlertDescription),
    /// The peer has sent more than [`Exchange::MAX_INPUT_BYTES`].
    #[error("the peer's TLS handshake exceeds {} bytes", Exchange::MAX_INPUT_BYTES)]
    TooLong,
    /// The peer has not selected tframe with ALPN, or uses the TLS connection after its handshake.
    #[error("the peer speaks another protocol over TLS")]
    OtherProtocol,
    /// Any other violation of TLS.
    #[error("the TLS handshake has failed: {0}")]
    Tls(rustls::Error),
}

impl From<rustls::Error> for ExchangeError {
    fn from(error: rustls::Error) -> Self {
        match error {
            rustls::Error::InvalidCertificate(cause) => CertificateError::Rejected(cause).into(),
            rustls::Error::AlertReceived(alert) => Self::Refused(alert),
            other => Self::Tls(other),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Handshaking,
    Authenticated,
    Exported,
}

/// The initiator is the TLS client. Each side passes the peer's bytes to
/// [`handle_input`](Self::handle_input), and then sends those of [`take_output`](Self::take_output).
///
/// ```text
/// initiator                             responder
/// ClientHello                     ->
///                                 <-    ServerHello … Finished
/// authenticated; … Finished       ->    authenticated; or an alert
/// ```
///
/// An initiator is authenticated before the responder has judged its certificate. It should keep the
/// exchange until the first sealed record arrives, because only the exchange can read that alert.
pub struct Exchange {
    connection: Connection,
    /// Precedes rustls's verification of the peer's chain.
    started_at: UnixTime,
    input_length: usize,
    /// An error has ended the exchange.
    state: Result<Stage, ExchangeError>,
}

impl Exchange {
    /// The limit of all input, which bounds the memory and the work that a peer can cause.
    pub const MAX_INPUT_BYTES: usize = 16 << 10;

    /// Starts an exchange. An initiator has output at once.
    pub fn new(credentials: &Credentials, is_initiator: bool) -> Result<Self, ExchangeError> {
        let connection = if is_initiator {
            // This name is neither sent nor verified.
            let name = ServerName::from(Ipv4Addr::UNSPECIFIED);
            ClientConnection::new(credentials.client.clone(), name)?.into()
        } else {
            ServerConnection::new(credentials.server.clone())?.into()
        };
        Ok(Self {
            connection,
            started_at: credentials.read_clock(),
            input_length: 0,
            state: Ok(Stage::Handshaking),
        })
    }

    /// Processes the peer's next bytes, however they are split. Returns the peer's certificate once.
    ///
    /// An error is final, and may leave an alert for the peer in the output.
    pub fn handle_input(&mut self, bytes: &[u8]) -> Result<Option<PeerCertificate>, ExchangeError> {
        let stage = self.state.clone()?;
        let result = self.process_bytes(bytes).and_then(|()| {
            let is_due = stage == Stage::Handshaking && !self.connection.is_handshaking();
            is_due.then(|| self.authenticate_peer()).transpose()
        });
        self.state = match &result {
            Ok(Some(_)) => Ok(Stage::Authenticated),
            Ok(None) => Ok(stage),
            Err(error) => Err(error.clone()),
        };
        result
    }

    /// Returns secrets that only the authenticated peer has too, if it passes the same `context`. A
    /// second call fails, because two copies would repeat nonces.
    pub fn export_secrets(&mut self, context: &[u8]) -> Result<PathSecrets, ExchangeError> {
        if self.state.clone()? != Stage::Authenticated {
            return Err(rustls::Error::HandshakeNotComplete.into());
        }
        self.state = Ok(Stage::Exported);
        let suite = match self
            .connection
            .negotiated_cipher_suite()
            .map(|suite| suite.suite())
        {
            Some(rustls::CipherSuite::TLS13_AES_128_GCM_SHA256) => CipherSuite::Aes128Gcm,
            _ => CipherSuite::Aes256Gcm,
        };
        PathSecrets::export_with(suite, |bytes| {
            let label = PathSecrets::EXPORTER_LABEL;
            self.connection
                .export_keying_material(bytes, label, Some(context))?;
            Ok(())
        })
    }

    /// Returns the value that a renewal on this connection signs. The peer must be authenticated.
    pub(crate) fn export_binding(&self) -> Result<Binding, ExchangeError> {
        Ok((self.connection).export_keying_material([0; _], BINDING_LABEL, None)?)
    }

    /// Returns the bytes to send to the peer, which may be none.
    pub fn take_output(&mut self) -> Vec<u8> {
        let mut output = Vec::new();
        while self.connection.wants_write() {
            (self.connection.write_tls(&mut output)).expect("a vector takes every byte");
        }
        output
    }

    fn process_bytes(&mut self, mut bytes: &[u8]) -> Result<(), ExchangeError> {
        self.input_length = self.input_length.saturating_add(bytes.len());
        if self.input_length > Self::MAX_INPUT_BYTES {
            return Err(ExchangeError::TooLong);
        }
        while !bytes.is_empty() {
            // It fails only if its buffer is full.
            (self.connection.read_tls(&mut bytes)).map_err(|_| ExchangeError::TooLong)?;
            let state = self.connection.process_new_packets()?;
            if state.plaintext_bytes_to_read() > 0 || state.peer_has_closed() {
                return Err(ExchangeError::OtherProtocol);
            }
        }
        Ok(())
    }

    fn authenticate_peer(&self) -> Result<PeerCertificate, ExchangeError> {
        let connection = &self.connection;
        // rustls completes a handshake in which either side omits ALPN.
        if connection.alpn_protocol() != Some(ALPN_PROTOCOL) {
            return Err(ExchangeError::OtherProtocol);
        }
        let chain =
            (connection.peer_certificates()).ok_or(rustls::Error::NoCertificatesPresented)?;
        let is_peer_initiator = matches!(connection, Connection::Server(_));
        Ok(PeerCertificate::read_chain(
            chain.into(),
            is_peer_initiator,
            self.started_at,
        )?)
    }
}
