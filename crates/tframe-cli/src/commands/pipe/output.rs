//! Writes event lines to standard output without blocking the engine.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;
use std::thread::Thread;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::stdio::stdout;
use serde::Serialize;
use serde_json::value::RawValue;
use tframe::{EngineStatus, Message, PeerStatus, Poller, read_clock};

use super::writer::NonBlockingWriter;

/// No more events are dequeued once this much output is buffered.
const BATCH_BYTES: usize = 64 << 10;

/// An output line other than `received`.
#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Report<'a> {
    /// The endpoint can send and receive.
    Ready {
        name: &'a str,
        incarnation: String,
        address: std::net::SocketAddr,
    },
    /// The endpoint has attached to a restarted daemon, as a new incarnation.
    Reattached { name: &'a str, incarnation: String },
    /// The successful outcome of a send.
    Confirmed {
        id: &'a RawValue,
        path: &'static str,
    },
    /// The unsuccessful outcome of a send.
    Failed {
        id: &'a RawValue,
        reason: &'static str,
        delivery: &'static str,
        #[serde(skip_serializing_if = "Option::is_none")]
        line: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        error: Option<&'a str>,
    },
    /// An invalid line that is not a send with a readable `id`.
    Error { line: u64, error: &'a str },
    /// A command was carried out.
    Done { command: &'static str, line: u64 },
    /// The answer to the `status` command.
    Status {
        line: u64,
        engine: &'a EngineStatus,
        peers: &'a [PeerStatus],
    },
    /// A peer's state changed.
    Peer {
        change: &'static str,
        name: &'a str,
        incarnation: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        principal: Option<&'a str>,
        #[serde(skip_serializing_if = "Option::is_none")]
        path: Option<&'static str>,
    },
}

/// Buffered standard output, which never blocks.
///
/// A message is delivered when the first byte of its line is written, which happens only within
/// its sender's lease. Its receipt is sent after the last byte.
pub struct Output {
    buffer: Vec<u8>,
    written_bytes: usize,
    /// Unconfirmed messages, with the range of each one's line in `buffer`.
    messages: VecDeque<(Range<usize>, Message)>,
    /// Set after `EAGAIN`; cleared by the `watcher` thread when a write can proceed.
    is_blocked: Arc<AtomicBool>,
    watcher: Thread,
    writer: NonBlockingWriter,
}

impl Output {
    /// Takes over standard output. `waker` is called when it is writable after having blocked.
    pub fn open(waker: Waker) -> io::Result<Self> {
        let writer = NonBlockingWriter::open(stdout())?;
        let is_blocked = Arc::new(AtomicBool::new(false));
        let shared = is_blocked.clone();
        let watcher = std::thread::spawn(move || {
            loop {
                std::thread::park();
                // After an error here, the next write reports it or blocks again.
                let _ = poll(&mut [PollFd::new(&stdout(), PollFlags::OUT)], None);
                shared.store(false, Ordering::Release);
                waker.wake_by_ref();
            }
        });
        Ok(Self {
            buffer: Vec::new(),
            written_bytes: 0,
            messages: VecDeque::new(),
            is_blocked,
            watcher: watcher.thread().clone(),
            writer,
        })
    }

    /// Returns whether every line has been written.
    pub fn is_empty(&self) -> bool {
        self.buffer.is_empty()
    }

    /// Returns whether the buffer is below its size limit.
    pub fn has_capacity(&self) -> bool {
        self.buffer.len() < BATCH_BYTES
    }

    /// Returns whether the reader has to make room before the next write.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked.load(Ordering::Acquire)
    }

    /// Buffers a line.
    pub fn push_report(&mut self, report: &Report<'_>) {
        serde_json::to_writer(&mut self.buffer, report).expect("a report has only string keys");
        self.buffer.push(b'\n');
    }

    /// Buffers the lines that the log has queued.
    pub fn push_log_lines(&mut self) {
        crate::log::take_lines(&mut self.buffer);
    }

    /// Buffers the `received` line of an unconfirmed message.
    pub fn push_message(&mut self, message: Message) {
        let start = self.buffer.len();
        self.buffer
            .extend_from_slice(br#"{"event":"received","from":"#);
        serde_json::to_writer(&mut self.buffer, &message.from.name).expect("a Vec accepts writes");
        if let Some(principal) = &message.from.principal {
            self.buffer.extend_from_slice(br#","principal":"#);
            serde_json::to_writer(&mut self.buffer, principal).expect("a Vec accepts writes");
        }
        write!(
            self.buffer,
            r#","incarnation":"{:016x}","data":""#,
            message.from.incarnation
        )
        .expect("a Vec accepts writes");
        base64_simd::STANDARD.encode_append(&message.data, &mut self.buffer);
        self.buffer.extend_from_slice(b"\"}\n");
        self.messages.push_back((start..self.buffer.len(), message));
    }

    /// Makes one write, and confirms each message whose line it completes.
    pub fn write_lines(&mut self, poller: &mut Poller) -> io::Result<()> {
        self.requeue_expired(poller);
        if self.written_bytes < self.buffer.len() && !self.is_blocked() {
            match self.writer.write_bytes(&self.buffer[self.written_bytes..]) {
                Ok(count) => self.written_bytes += count,
                Err(Errno::INTR) => {}
                Err(Errno::AGAIN) => {
                    self.is_blocked.store(true, Ordering::Release);
                    self.watcher.unpark();
                }
                Err(error) => return Err(error.into()),
            }
        }
        let written_bytes = self.written_bytes;
        while let Some((_, message)) = self
            .messages
            .pop_front_if(|(range, _)| range.end <= written_bytes)
        {
            poller.confirm(message.id);
        }
        if self.written_bytes == self.buffer.len() {
            self.buffer.clear();
            self.written_bytes = 0;
        }
        Ok(())
    }

    /// Removes the unstarted lines whose lease has ended, and gives their messages back. The last
    /// clock reading finds nothing to remove, so that the write follows it immediately.
    fn requeue_expired(&mut self, poller: &mut Poller) {
        while !self.messages.is_empty() {
            let now = read_clock();
            let Some(index) = self.messages.iter().position(|(range, message)| {
                message.valid_until <= now && range.start >= self.written_bytes
            }) else {
                return;
            };
            let (range, message) = self.messages.remove(index).expect("index is in range");
            for (later, _) in self.messages.range_mut(index..) {
                *later = later.start - range.len()..later.end - range.len();
            }
            self.buffer.drain(range);
            poller.requeue(message);
        }
    }
}
