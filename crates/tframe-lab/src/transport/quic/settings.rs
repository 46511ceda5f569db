//! quinn's settings. journal/baselines.md has the trials behind the values.

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use quinn_proto::congestion::CubicConfig;
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, EndpointConfig, RandomConnectionIdGenerator, ServerConfig,
};
use rustls::RootCertStore;
use rustls::pki_types::PrivatePkcs8KeyDer;

use crate::transport::TransportConfig;
use crate::transport::baseline::KEEPALIVE_INTERVAL;

pub(super) const SERVER_NAME: &str = "baseline.invalid";
/// A connection's limit on the peer's open streams starts here and doubles as needed, because
/// quinn keeps a table entry for each permitted stream.
pub(super) const INITIAL_STREAM_LIMIT: u32 = 32;
pub(super) const MAX_STREAM_LIMIT: u64 = 16_384;
/// The PKCS #8 encoding of an Ed25519 key, up to its 32-byte seed (RFC 8410).
const ED25519_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// All hosts derive their keys from this public value: the baseline pays for encryption, and
/// protects nothing.
const PUBLIC_SEED: &[u8; 32] = b"tframe QUIC baseline, not secret";

pub(super) struct Settings {
    pub endpoint: Arc<EndpointConfig>,
    pub server: Arc<ServerConfig>,
    pub client: ClientConfig,
}

impl Settings {
    pub(super) fn new(config: &TransportConfig) -> anyhow::Result<Self> {
        let key = PrivatePkcs8KeyDer::from([ED25519_PREFIX, PUBLIC_SEED].concat());
        let certificate = rcgen::CertificateParams::new([SERVER_NAME.into()])?
            .self_signed(&rcgen::KeyPair::try_from(&key)?)?;
        let mut roots = RootCertStore::empty();
        roots.add(certificate.der().clone())?;

        let transport = Arc::new(build_transport_config(config)?);
        let mut server = ServerConfig::with_single_cert(vec![certificate.into()], key.into())?;
        server.transport_config(transport.clone());
        let mut client = ClientConfig::with_root_certificates(Arc::new(roots))?;
        client.transport_config(transport);

        // A restarted host can reset its old connections only with the same reset key, and with
        // connection IDs that carry no signature.
        let reset_key = hmac::Key::new(hmac::HMAC_SHA256, PUBLIC_SEED);
        let mut endpoint = EndpointConfig::new(Arc::new(reset_key));
        endpoint
            .cid_generator(|| Box::new(RandomConnectionIdGenerator::new(8)))
            .min_reset_interval(Duration::from_micros(100));
        Ok(Self {
            endpoint: Arc::new(endpoint),
            server: Arc::new(server),
            client,
        })
    }
}

fn build_transport_config(
    config: &TransportConfig,
) -> anyhow::Result<quinn_proto::TransportConfig> {
    // On a link of known rate, the stream window bounds the switch queue that short messages wait in.
    let stream_window = config
        .get_window_bytes()
        .map_or(2 << 20, |bytes| bytes * 4 / 3);
    let mut congestion = CubicConfig::default();
    congestion.initial_window(1 << 20);
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency.ack_eliciting_threshold(10u32.into());
    let mut transport = quinn_proto::TransportConfig::default();
    transport
        .max_concurrent_bidi_streams(INITIAL_STREAM_LIMIT.into())
        .max_concurrent_uni_streams(INITIAL_STREAM_LIMIT.into())
        .max_idle_timeout(Some((KEEPALIVE_INTERVAL + config.timeout).try_into()?))
        .keep_alive_interval(Some(KEEPALIVE_INTERVAL))
        .stream_receive_window(stream_window.try_into()?)
        // The queue is bounded by `check_admission`. A send window would let long messages block short ones.
        .send_window(u64::MAX)
        .send_fairness(false)
        .initial_rtt(config.round_trip.max(Duration::from_millis(10)))
        .initial_mtu(if config.address.is_ipv4() { 1472 } else { 1452 })
        .mtu_discovery_config(None)
        .datagram_receive_buffer_size(None)
        .ack_frequency_config(Some(ack_frequency))
        .congestion_controller_factory(Arc::new(congestion));
    Ok(transport)
}
