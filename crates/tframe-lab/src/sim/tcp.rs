//! A small model of a kernel TCP connection, whose packets cross the simulated network.
//!
//! It has the handshake, the close, flow control, delayed acknowledgments, a loss probe, Linux's
//! timeouts, and NewReno with a bounded window. It offers SACK, and has no SACK blocks or
//! TIME-WAIT. It carries handshakes and fallback sessions, and is not a baseline for kernel TCP's speed.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddrV4;

use bytes::{Buf, Bytes};
use tframe_fabric::flags::{ACK, FIN, PSH, RST, SYN};
use tframe_fabric::{Header, TcpOptions};
use tframe_proto::{Nanos, TcpParameters};

use super::host::Nic;
use super::{MILLISECOND, SECOND};

// Kinds of TCP option.
const NOP: u8 = 1;
const MSS: u8 = 2;
const SCALE: u8 = 3;
const SACK_PERMITTED: u8 = 4;
const TIMESTAMP: u8 = 8;

const WINDOW_SCALE: u8 = 7;
/// The driver clamps the window field, so that fallback packets do not look framed.
const MAX_WINDOW_FIELD: usize = 32767;
const MAX_UNSENT_BYTES: u64 = 128 << 10;
const TIMESTAMP_OPTION: [u8; 12] = [NOP, NOP, TIMESTAMP, 10, 0, 0, 0, 1, 0, 0, 0, 1];
const SYN_TIMEOUT_NS: Nanos = SECOND;
const PROBE_TIMEOUT_NS: Nanos = 4 * MILLISECOND;
const ACK_DELAY_NS: Nanos = MILLISECOND / 2;
/// Unacknowledged bytes that are acknowledged at once, as one coalesced packet would be.
const ACK_BYTES: u64 = 8 << 10;
/// Stands in for the limits that keep a connection from filling the NIC's queue.
const MAX_CONGESTION_WINDOW: u64 = 256 << 10;
const MIN_TIMEOUT_NS: Nanos = 200 * MILLISECOND;
const MAX_TIMEOUT_COUNT: u32 = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    SynSent,
    SynReceived,
    Established,
    Closed,
    /// Closed by a reset in answer to the SYN.
    Refused,
}

/// Positions count from the initial sequence number, so the first byte of data is at 1.
pub(super) struct Connection {
    pub state: State,
    local: SocketAddrV4,
    remote: SocketAddrV4,
    segment_size: usize,
    /// The peer's window scale, if both sides use scaling.
    peer_scale: Option<u8>,
    uses_timestamps: bool,
    permits_sack: bool,
    timer: Nanos,
    timeout_count: u32,
    /// A core runs ahead of the kernel, which must not send bytes before they are written.
    written_at: Nanos,

    initial_sequence: u32,
    /// The bytes from position `acknowledged`.
    send_buffer: VecDeque<u8>,
    acknowledged: u64,
    sent: u64,
    window_end: u64,
    congestion_window: u64,
    slow_start_threshold: u64,
    duplicate_ack_count: u32,
    /// Loss recovery lasts until this position is acknowledged.
    recovery_end: u64,
    /// The position whose round trip is being timed, and when it was sent.
    timed: Option<(u64, Nanos)>,
    rtt_ns: Nanos,
    /// Position of our FIN.
    fin: Option<u64>,

    peer_initial_sequence: u32,
    received: u64,
    /// The last acknowledgment sent.
    reported: u64,
    ack_timer: Nanos,
    unread: Vec<u8>,
    out_of_order: BTreeMap<u64, Bytes>,
    has_peer_closed: bool,
}

impl Connection {
    pub fn new(
        local: SocketAddrV4,
        remote: SocketAddrV4,
        segment_size: usize,
        initial_sequence: u32,
    ) -> Self {
        Self {
            state: State::SynSent,
            local,
            remote,
            segment_size,
            peer_scale: Some(0),
            uses_timestamps: true,
            permits_sack: true,
            timer: Nanos::MAX,
            timeout_count: 0,
            written_at: 0,
            initial_sequence,
            send_buffer: VecDeque::new(),
            acknowledged: 1,
            sent: 1,
            window_end: 1,
            congestion_window: 10 * segment_size as u64,
            slow_start_threshold: u64::MAX,
            duplicate_ack_count: 0,
            recovery_end: 0,
            timed: None,
            rtt_ns: 0,

            fin: None,
            peer_initial_sequence: 0,
            received: 1,
            reported: 1,
            ack_timer: Nanos::MAX,
            unread: Vec::new(),
            out_of_order: BTreeMap::new(),
            has_peer_closed: false,
        }
    }

    pub fn get_parameters(&self) -> TcpParameters {
        TcpParameters {
            local_port: self.local.port(),
            segment_size: self.segment_size
                - TIMESTAMP_OPTION.len() * usize::from(self.uses_timestamps),
            send_window_scale: self.peer_scale.unwrap_or(0),
            receive_window_scale: self.peer_scale.map_or(0, |_| WINDOW_SCALE),
            rtt_ns: self.rtt_ns,
            has_sack: self.permits_sack,
            has_timestamps: self.uses_timestamps,
            ..TcpParameters::default()
        }
    }

    /// Sends the RST with which the driver withdraws an unanswered SYN.
    pub fn withdraw_syn(&self, now: Nanos, nic: &mut Nic) {
        if self.state == State::SynSent {
            nic.send_packet(
                now,
                Header::new_tcp(self.local, self.remote, RST),
                Bytes::new(),
                None,
            );
        }
    }

    pub fn get_timer(&self) -> Nanos {
        if self.is_closed() {
            Nanos::MAX
        } else {
            self.timer.min(self.ack_timer)
        }
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.state, State::Closed | State::Refused)
    }

    pub fn has_ended(&self) -> bool {
        self.is_closed() || self.has_peer_closed
    }

    pub fn has_data(&self) -> bool {
        !self.unread.is_empty()
    }

    fn get_buffer_end(&self) -> u64 {
        self.acknowledged + self.send_buffer.len() as u64
    }

    fn get_unsent_bytes(&self) -> u64 {
        self.get_buffer_end().saturating_sub(self.sent)
    }

    pub fn is_writable(&self) -> bool {
        self.state == State::Established && self.get_unsent_bytes() < MAX_UNSENT_BYTES / 2
    }

    fn get_window_field(&self) -> u16 {
        let scale = self.peer_scale.map_or(0, |_| WINDOW_SCALE);
        MAX_WINDOW_FIELD.saturating_sub(self.unread.len() >> scale) as u16
    }

    fn send_segment(
        &mut self,
        now: Nanos,
        flags: u16,
        position: u64,
        payload: Bytes,
        nic: &mut Nic,
    ) {
        let mut header = Header::new_tcp(self.local, self.remote, flags);
        header.seq = self.initial_sequence.wrapping_add(position as u32);
        if flags & ACK != 0 {
            header.ack = self
                .peer_initial_sequence
                .wrapping_add(self.received as u32);
        }
        (self.reported, self.ack_timer) = (self.received, Nanos::MAX);
        header.window = self.get_window_field();
        let [high, low] = (self.segment_size as u16).to_be_bytes();
        let is_syn = flags & SYN != 0;
        let options: [(bool, &[u8]); 4] = [
            (self.uses_timestamps, &TIMESTAMP_OPTION),
            (is_syn && self.permits_sack, &[NOP, NOP, SACK_PERMITTED, 2]),
            (is_syn, &[MSS, 4, high, low]),
            (
                is_syn && self.peer_scale.is_some(),
                &[NOP, SCALE, 3, WINDOW_SCALE],
            ),
        ];
        let options = options.map(|(is_used, bytes)| if is_used { bytes } else { &[] });
        header.options = TcpOptions::new(&options.concat());
        nic.send_packet(now.max(self.written_at), header, payload, None);
    }

    fn send_ack(&mut self, now: Nanos, nic: &mut Nic) {
        self.send_segment(now, ACK, self.sent, Bytes::new(), nic);
    }

    fn send_syn(&mut self, now: Nanos, nic: &mut Nic) {
        let flags = if self.state == State::SynSent {
            SYN
        } else {
            SYN | ACK
        };
        self.send_segment(now, flags, 0, Bytes::new(), nic);
        self.timer = now + (SYN_TIMEOUT_NS << self.timeout_count);
    }

    /// Sends one segment from `position`, up to `limit`, and returns the position after it.
    fn send_data(&mut self, now: Nanos, position: u64, limit: u64, nic: &mut Nic) -> u64 {
        if self.fin == Some(position) {
            self.send_segment(now, FIN | ACK, position, Bytes::new(), nic);
            return position + 1;
        }
        let end = (position + (self.segment_size - TIMESTAMP_OPTION.len()) as u64)
            .min(limit)
            .min(self.get_buffer_end());
        let range = (position - self.acknowledged) as usize..(end - self.acknowledged) as usize;
        let (front, back) = self.send_buffer.as_slices();
        let split = front.len();
        let payload = [
            &front[range.start.min(split)..range.end.min(split)],
            &back[range.start.saturating_sub(split)..range.end.saturating_sub(split)],
        ];
        let push = if end == self.get_buffer_end() { PSH } else { 0 };
        self.send_segment(now, ACK | push, position, payload.concat().into(), nic);
        end
    }

    fn send_new_data(&mut self, now: Nanos, nic: &mut Nic) {
        let end = self.fin.map_or(self.get_buffer_end(), |fin| fin + 1);
        let limit = end.min(self.window_end);
        while self.sent < limit && self.sent < self.acknowledged + self.congestion_window {
            self.sent = self.send_data(now, self.sent, limit, nic);
            self.timed.get_or_insert((self.sent, now));
        }
        if self.timer == Nanos::MAX && self.acknowledged < end {
            self.timer = now + PROBE_TIMEOUT_NS + 2 * self.rtt_ns;
        } else if self.timer == Nanos::MAX && self.fin.is_some() {
            self.timer = now + 60 * SECOND;
        }
    }

    fn start_recovery(&mut self, now: Nanos, nic: &mut Nic) {
        let floor = 2 * self.segment_size as u64;
        self.slow_start_threshold = (self.congestion_window / 2).max(floor);
        self.congestion_window = self.slow_start_threshold;
        self.recovery_end = self.sent;
        self.timed = None;
        self.send_data(now, self.acknowledged, self.sent, nic);
    }

    pub fn connect(&mut self, now: Nanos, nic: &mut Nic) {
        self.send_syn(now, nic);
    }

    pub fn accept(&mut self, now: Nanos, syn: &Header, nic: &mut Nic) {
        self.state = State::SynReceived;
        self.read_syn(syn);
        self.send_syn(now, nic);
    }

    fn read_syn(&mut self, syn: &Header) {
        self.peer_initial_sequence = syn.seq;
        self.uses_timestamps = find_option(syn, TIMESTAMP).is_some();
        self.permits_sack = find_option(syn, SACK_PERMITTED).is_some();
        self.peer_scale = find_option(syn, SCALE).map(|value| value[0]);
        self.window_end = 1 + u64::from(syn.window);
        let peer_size = find_option(syn, MSS).map_or(536, |mut value| value.get_u16());
        self.segment_size = self.segment_size.min(peer_size.into());
    }

    pub fn write(&mut self, now: Nanos, bytes: &[u8], nic: &mut Nic) -> usize {
        if self.state != State::Established {
            return 0;
        }
        let room = MAX_UNSENT_BYTES.saturating_sub(self.get_unsent_bytes());
        let length = bytes.len().min(room as usize);
        self.send_buffer.extend(&bytes[..length]);
        self.written_at = now;
        self.send_new_data(now, nic);
        length
    }

    pub fn read(&mut self, now: Nanos, nic: &mut Nic) -> Vec<u8> {
        let needs_update = usize::from(self.get_window_field()) < MAX_WINDOW_FIELD / 2;
        let bytes = std::mem::take(&mut self.unread);
        if needs_update && !self.is_closed() {
            self.send_ack(now, nic);
        }
        bytes
    }

    pub fn close(&mut self, now: Nanos, nic: &mut Nic) {
        if self.state != State::Established || self.has_data() {
            return self.reset(now, nic);
        }
        self.fin = Some(self.get_buffer_end());
        self.send_new_data(now, nic);
    }

    pub fn reset(&mut self, now: Nanos, nic: &mut Nic) {
        if matches!(self.state, State::Established | State::SynReceived) {
            self.send_segment(now, RST | ACK, self.sent, Bytes::new(), nic);
        }
        self.state = State::Closed;
    }

    pub fn handle_timer(&mut self, now: Nanos, nic: &mut Nic) {
        if now >= self.ack_timer {
            return self.send_ack(now, nic);
        }
        self.timeout_count += 1;
        let is_fin_acknowledged = self.fin.is_some_and(|fin| self.acknowledged > fin);
        if self.timeout_count > MAX_TIMEOUT_COUNT || is_fin_acknowledged {
            self.state = State::Closed;
        } else if self.state != State::Established {
            self.send_syn(now, nic);
        } else {
            if self.sent > self.acknowledged {
                self.start_recovery(now, nic);
            } else {
                self.send_segment(now, ACK, self.sent - 1, Bytes::new(), nic);
            }
            self.timer = now + (MIN_TIMEOUT_NS << (self.timeout_count - 1));
        }
    }

    pub fn receive_segment(
        &mut self,
        now: Nanos,
        segment: &Header,
        payload: &Bytes,
        nic: &mut Nic,
    ) {
        let ack = extend_position(segment.ack, self.initial_sequence, self.acknowledged);
        let has_flag = |flag| segment.has_flag(flag);
        if self.state == State::SynSent {
            if has_flag(ACK) && ack != 1 {
                if !has_flag(RST) {
                    send_reset(now, segment, 0, nic);
                    // The reset clears the peer's old connection, so Linux repeats the SYN early.
                    if self.timeout_count == 0 {
                        self.timer = self.timer.min(now + PROBE_TIMEOUT_NS);
                    }
                }
            } else if has_flag(ACK) && has_flag(RST) {
                self.state = State::Refused;
            } else if has_flag(ACK) && has_flag(SYN) {
                self.read_syn(segment);
                self.enter_established();
                self.send_ack(now, nic);
            }
            return;
        }
        let position = extend_position(segment.seq, self.peer_initial_sequence, self.received);
        let received = self.received as i64;
        let window = (MAX_WINDOW_FIELD << WINDOW_SCALE) as i64;
        let length = payload.len() as i64;
        if has_flag(RST) {
            if position == received {
                self.state = State::Closed;
            } else if (received..received + window).contains(&position) {
                self.send_ack(now, nic);
            }
        } else if self.state == State::SynReceived && has_flag(SYN) && position == 0 {
            self.send_syn(now, nic);
        } else if has_flag(SYN) || position + length < received || position >= received + window {
            self.send_ack(now, nic);
        } else if has_flag(ACK) && ack <= self.sent as i64 {
            if self.state == State::SynReceived {
                if ack != 1 {
                    return;
                }
                self.enter_established();
            }
            if ack >= self.acknowledged as i64 {
                self.handle_ack(now, ack as u64, segment.window, payload.is_empty(), nic);
            }
            if !payload.is_empty() || has_flag(FIN) {
                let is_in_order = position == received && self.out_of_order.is_empty();
                self.handle_data(position.max(0) as u64, payload, has_flag(FIN));
                if is_in_order && !has_flag(FIN) && self.received < self.reported + ACK_BYTES {
                    self.ack_timer = self.ack_timer.min(now + ACK_DELAY_NS);
                } else {
                    self.send_ack(now, nic);
                }
            }
            self.send_new_data(now, nic);
            if self.fin.is_some() && self.has_data() {
                self.reset(now, nic);
            } else if self.has_peer_closed && self.fin.is_some_and(|fin| self.acknowledged > fin) {
                self.state = State::Closed;
            }
        }
    }

    fn enter_established(&mut self) {
        self.state = State::Established;
        self.timer = Nanos::MAX;
        self.timeout_count = 0;
    }

    fn handle_ack(&mut self, now: Nanos, ack: u64, window: u16, is_pure: bool, nic: &mut Nic) {
        self.window_end = ack + (u64::from(window) << self.peer_scale.unwrap_or(0));
        let advance = ack - self.acknowledged;
        if advance == 0 {
            if is_pure && self.sent > ack && ack >= self.recovery_end {
                self.duplicate_ack_count += 1;
                if self.duplicate_ack_count == 3 {
                    self.start_recovery(now, nic);
                }
            }
            return;
        }
        self.send_buffer
            .drain(..self.send_buffer.len().min(advance as usize));
        self.acknowledged = ack;
        self.duplicate_ack_count = 0;
        self.timeout_count = 0;
        self.timer = Nanos::MAX;
        if let Some((_, sent_at)) = self.timed.take_if(|timed| timed.0 <= ack) {
            self.rtt_ns = now.saturating_sub(sent_at);
        }
        if ack < self.recovery_end {
            self.send_data(now, ack, self.sent, nic);
        } else if self.congestion_window < MAX_CONGESTION_WINDOW {
            self.congestion_window += if self.congestion_window < self.slow_start_threshold {
                advance
            } else {
                advance * self.segment_size as u64 / self.congestion_window
            };
        }
    }

    fn handle_data(&mut self, position: u64, payload: &Bytes, is_fin: bool) {
        if self.has_peer_closed {
            return;
        }
        self.out_of_order.insert(position, payload.clone());
        while let Some(entry) = self.out_of_order.first_entry()
            && *entry.key() <= self.received
        {
            let (start, bytes) = entry.remove_entry();
            let new_bytes = bytes.get((self.received - start) as usize..).unwrap_or(&[]);
            self.unread.extend_from_slice(new_bytes);
            self.received += new_bytes.len() as u64;
        }
        if is_fin && position + payload.len() as u64 == self.received {
            self.has_peer_closed = true;
            self.received += 1;
        }
    }
}

/// Returns the position of `sequence` that is nearest to `reference`.
fn extend_position(sequence: u32, initial_sequence: u32, reference: u64) -> i64 {
    let distance = sequence
        .wrapping_sub(initial_sequence)
        .wrapping_sub(reference as u32);
    reference as i64 + i64::from(distance as i32)
}

/// Returns the value of the option of this kind.
fn find_option(header: &Header, kind: u8) -> Option<&[u8]> {
    header
        .options
        .iter()
        .find_map(|(other, value)| (other == kind).then_some(value))
}

/// Answers a segment that belongs to no connection.
pub(super) fn send_reset(now: Nanos, segment: &Header, payload_len: usize, nic: &mut Nic) {
    let mut reset = Header::new_tcp(segment.destination, segment.source, RST);
    if segment.has_flag(ACK) {
        reset.seq = segment.ack;
    } else {
        let length = payload_len as u32 + (segment.flags & (SYN | FIN)).count_ones();
        reset.flags |= ACK;
        reset.ack = segment.seq.wrapping_add(length);
    }
    nic.send_packet(now, reset, Bytes::new(), None);
}
