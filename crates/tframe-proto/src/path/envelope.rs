//! The headers of one outgoing packet.

use std::net::IpAddr;

use super::FlowKey;
use super::writer::PacketWriter;
use crate::driver::{Action, Class, Output, PacketPayload};
use crate::wire::host_packet::build_packet;
use crate::wire::packet::{
    self, ACK, ECN_CAPABLE, HeaderBuffer, IpHeader, RST, SYN, TcpHeader, Timestamps,
};

/// Everything in an outgoing packet's headers except SACK blocks.
pub struct Envelope {
    pub(super) key: FlowKey,
    pub(super) class: Class,
    pub(super) is_ecn_capable: bool,
    pub(super) identification: u16,
    pub(super) sequence: u32,
    pub(super) acknowledgment: u32,
    pub(super) flags: u8,
    pub(super) window: u16,
    /// The local value is that at time 0.
    pub(super) timestamps: Option<Timestamps>,
}

impl Envelope {
    /// Returns an RST. Its window is 0, so it also passes rules that block tagged windows.
    pub fn new_reset(key: FlowKey, sequence: u32, acknowledgment: Option<u32>) -> Self {
        Self {
            key,
            class: Class::Short,
            is_ecn_capable: false,
            identification: 0,
            sequence,
            acknowledgment: acknowledgment.unwrap_or(0),
            flags: if acknowledgment.is_some() {
                RST | ACK
            } else {
                RST
            },
            window: 0,
            timestamps: None,
        }
    }

    /// Turns an RST-ACK into the RST of an endpoint that knows no such flow.
    pub fn mark_forgotten(&mut self) {
        if self.flags & RST != 0 {
            (self.flags, self.acknowledgment) = (RST, 0);
        }
    }

    /// Returns the SYN of a claim probe. Its window has no tag marker.
    pub fn new_syn(key: FlowKey, sequence: u32) -> Self {
        Self {
            flags: SYN,
            window: u16::MAX / 2,
            ..Self::new_reset(key, sequence, None)
        }
    }

    #[inline(always)]
    pub fn build_tcp_header(&self) -> TcpHeader {
        TcpHeader {
            source_port: self.key.local_port,
            destination_port: self.key.remote_port,
            sequence: self.sequence,
            acknowledgment: self.acknowledgment,
            flags: self.flags,
            window: self.window,
        }
    }

    /// Returns the action that sends the packet from `source` through the host's IP layer.
    pub fn build_host_action(&self, source: IpAddr, options: &[u8]) -> Action {
        Action::SendThroughHost {
            packet: build_packet(
                source,
                self.key.remote_ip,
                &self.build_tcp_header(),
                options,
            ),
        }
    }

    /// Writes the headers of a packet with `length` bytes of payload.
    #[inline(always)]
    pub(super) fn write_headers<'a>(
        &self,
        buffer: &'a mut HeaderBuffer,
        options: &[u8],
        length: usize,
        writer: &PacketWriter<'_, impl Output>,
    ) -> &'a [u8] {
        let dscp = if self.class == Class::Short {
            writer.settings.short_dscp
        } else {
            0
        };
        let ip = IpHeader {
            source: writer.settings.source_ip,
            destination: self.key.remote_ip,
            traffic_class: dscp << 2 | if self.is_ecn_capable { ECN_CAPABLE } else { 0 },
            identification: self.identification,
        };
        let tcp = self.build_tcp_header();
        let timestamps = self
            .timestamps
            .map(|Timestamps { local, remote }| Timestamps {
                local: local.wrapping_add(writer.now_ms),
                remote,
            });
        packet::write_headers(buffer, &ip, &tcp, timestamps, options, length)
    }

    /// Sends one packet and returns its number of segments.
    #[inline(always)]
    pub(super) fn send(
        &self,
        options: &[u8],
        payload: PacketPayload<'_>,
        segment_size: usize,
        writer: &mut PacketWriter<'_, impl Output>,
    ) -> usize {
        let mut buffer = [0; _];
        let headers = self.write_headers(&mut buffer, options, payload.as_slice().len(), writer);
        writer.send_packet(
            self.key.remote_ip,
            self.class,
            headers,
            payload,
            segment_size,
        )
    }

    pub fn send_empty(&self, options: &[u8], writer: &mut PacketWriter<'_, impl Output>) {
        self.send(options, PacketPayload::Records(&[]), 0, writer);
    }
}
