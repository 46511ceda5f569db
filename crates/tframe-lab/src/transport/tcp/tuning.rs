//! Socket options of the TCP baselines. journal/baselines.md has the trials behind the values.

use std::io;
use std::time::Duration;

use socket2::{Socket, TcpKeepalive};
use tframe_proto::SHORT_MESSAGE_BYTES;

use crate::transport::baseline::KEEPALIVE_INTERVAL;
use crate::transport::{TransportConfig, TransportKind};

/// Index of the connection that carries short messages, and all messages of `tcp`.
pub(super) const SHORT_CHANNEL: usize = 0;
const LONG_CHANNEL: usize = 1;
/// Payload of a full segment with timestamps at MTU 1,500.
const SEGMENT_BYTES: usize = 1448;
const UNSENT_BYTES: u32 = 1 << 20;
const SHORT_DSCP: u32 = 46;
/// The highest `SO_PRIORITY` that needs no capability.
const SHORT_PRIORITY: u32 = 6;

#[derive(Clone, Debug)]
pub(super) struct Tuning {
    is_tuned: bool,
    is_ipv4: bool,
    timeout: Duration,
    /// `SO_SNDBUF` of long connections on a link of known rate. It bounds their bytes in flight, and
    /// so the switch queue that short messages wait in.
    send_buffer_bytes: Option<usize>,
}

impl Tuning {
    pub(super) fn new(config: &TransportConfig) -> Self {
        Self {
            is_tuned: config.kind == TransportKind::TcpTuned,
            is_ipv4: config.address.is_ipv4(),
            timeout: config.timeout,
            send_buffer_bytes: config.get_window_bytes(),
        }
    }

    /// Returns the number of connections per pair.
    pub(super) fn get_channel_count(&self) -> usize {
        if self.is_tuned { 2 } else { 1 }
    }

    pub(super) fn select_channel(&self, length: usize) -> usize {
        if self.is_tuned && length > SHORT_MESSAGE_BYTES {
            LONG_CHANNEL
        } else {
            SHORT_CHANNEL
        }
    }

    /// Returns the largest write, if it is limited. The kernel always admits one more packet than
    /// the send buffer holds, and would otherwise make it 64 KB.
    pub(super) fn get_burst_bytes(&self, channel: usize) -> Option<usize> {
        let buffer_bytes = self.send_buffer_bytes.filter(|_| channel == LONG_CHANNEL)?;
        Some(buffer_bytes * 3 / 4 / SEGMENT_BYTES * SEGMENT_BYTES).filter(|bytes| *bytes < 64 << 10)
    }

    pub(super) fn apply(&self, socket: &Socket, channel: usize) -> io::Result<()> {
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_user_timeout(Some(self.timeout))?;
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL))?;
        if !self.is_tuned {
            return Ok(());
        }
        // BBR's pacing delays short messages, and costs CPU on long ones.
        socket.set_tcp_congestion(b"reno")?;
        if channel == SHORT_CHANNEL {
            if self.is_ipv4 {
                socket.set_tos_v4(SHORT_DSCP << 2)?;
            } else {
                socket.set_tclass_v6(SHORT_DSCP << 2)?;
            }
            socket.set_priority(SHORT_PRIORITY)
        } else {
            if let Some(bytes) = self.send_buffer_bytes {
                socket.set_send_buffer_size(bytes)?;
            }
            socket.set_tcp_notsent_lowat(UNSENT_BYTES)
        }
    }
}
