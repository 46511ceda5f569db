//! A pcap file of one host's packets.

use std::fs::File;
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use pcap_file::DataLink;
use pcap_file::pcap::{PcapHeader, PcapPacket, PcapTsResolution, PcapWriter};
use tframe_fabric::{Checksum, Packet, Payload};

pub(super) struct Capture {
    path: PathBuf,
    writer: PcapWriter<BufWriter<File>>,
    /// Unix time at model time 0.
    epoch: Duration,
    buffer: Vec<u8>,
    /// The first failed write. A full disk does not disturb the run.
    error: Option<anyhow::Error>,
}

impl Capture {
    /// Creates the file. Model time 0 is now.
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path)
            .with_context(|| format!("cannot create the capture file {}", path.display()))?;
        let header = PcapHeader {
            datalink: DataLink::RAW,
            ts_resolution: PcapTsResolution::NanoSecond,
            ..PcapHeader::default()
        };
        Ok(Self {
            path: path.to_owned(),
            writer: PcapWriter::with_header(BufWriter::with_capacity(1 << 18, file), header)?,
            epoch: UNIX_EPOCH.elapsed()?,
            buffer: Vec::new(),
            error: None,
        })
    }

    pub fn write_packet(&mut self, time_ns: u64, packet: &Packet<impl Payload>) {
        if self.error.is_some() {
            return;
        }
        self.buffer.clear();
        packet.append_to(&mut self.buffer, Checksum::Complete);
        let timestamp = self.epoch + Duration::from_nanos(time_ns);
        let result = PcapPacket::new(timestamp, self.buffer.len() as u32, &self.buffer[..])
            .map_err(anyhow::Error::from)
            .and_then(|record| Ok(self.writer.write_packet(&record)?));
        self.error = result.err();
    }

    pub fn finish(&mut self) -> Result<()> {
        let result = match self.error.take() {
            Some(error) => Err(error),
            None => self.writer.flush().map_err(Into::into),
        };
        result.with_context(|| format!("cannot write the capture file {}", self.path.display()))
    }
}
