//! The history of one process, in a shared file mapping that survives SIGKILL.

use std::fmt;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use memmap2::MmapRaw;
use rustix::time::{ClockId, clock_gettime};
use serde::Deserialize;

pub const MILLISECOND: u64 = 1_000_000;
pub const HOST_COUNT: u8 = 6;
/// Behind NAT without a forwarded port, so it is reachable only by name.
pub const MASQUERADED_HOST: u8 = 3;
/// The host in the record of a send to the load balancer's address, or of an RPC to a proxy.
pub const VIRTUAL_HOST: u8 = HOST_COUNT;
/// A message's identifier is its process's index times 2^32 plus a serial number from 1. A reply has that of its
/// request, with this bit set.
pub const REPLY_BIT: u64 = 1 << 63;
const SLOT_BYTES: usize = 48;
const SLOT_COUNT: usize = 40_000_000;

pub fn list_replica_hosts(caller: u8) -> impl Iterator<Item = u8> {
    (0..HOST_COUNT).filter(move |&host| host != caller && host != MASQUERADED_HOST)
}

/// Reads the clock that all processes and the fault injector share, in nanoseconds.
pub fn read_clock() -> u64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub time_ns: u64,
    /// The message's identifier, or 0.
    pub id: u64,
    pub step: Step,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// An attached process has a further one after each reattachment.
    Start {
        incarnation: u64,
    },
    Ready,
    Peer {
        change: PeerChange,
        incarnation: u64,
    },
    /// Precedes the submission.
    Send(Submission),
    /// Precedes the cancellation, or the drop of the call.
    Cancel,
    Outcome(Outcome),
    Dequeue(Dequeue),
    /// The application has stored a message whose receipt it deferred, and confirms it next.
    Store,
    /// Precedes the drop of a request that gets no reply.
    Abandon,
    /// The server was told that the request's caller no longer waits.
    CancellationNotice,
    Stream(StreamStep),
    Replica(ReplicaStep),
}

/// A step of a call through a `ReplicaSet`.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum ReplicaStep {
    Start { is_idempotent: bool },
    Attempt { id: u64 },
    End(Outcome),
}

/// A step of one direction of a stream.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum StreamStep {
    Open {
        host: u8,
    },
    OpenFailed {
        is_undelivered: bool,
    },
    Accept,
    /// Precedes `finish`, after `count` messages.
    Finish {
        count: u32,
    },
    Finished,
    /// Replaces `Finished` for HTTP/2, which does not confirm a direction.
    Submitted,
    SendFailed,
    DropSender,
    /// The receiver has got the regular end, after `count` messages.
    End {
        count: u32,
    },
    WrongMessage,
    ReceiveFailed,
    DropReceiver,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum PeerChange {
    ConnectedFramed,
    /// Also a connection that starts on kernel TCP.
    Fallback,
    Recovered,
    Restarted,
    Closing,
    Superseded,
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    OneWay,
    Request,
    Reply,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    pub role: Role,
    pub length: u32,
    /// Like `host`, unused for a reply.
    pub timeout_ns: u64,
    pub host: u8,
    /// The last byte of the destination address. `None` for a name, a `PeerId` or a reply.
    pub suffix: Option<u8>,
    pub is_fail_fast: bool,
    pub waits_for_capacity: bool,
    /// A call whose future is dropped, so that it may have no outcome.
    pub is_dropped: bool,
    /// How long the caller waits before it first looks at the call.
    pub read_delay_ms: u32,
}

impl fmt::Display for Submission {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (length, timeout_ms) = (self.length, self.timeout_ns / MILLISECOND);
        write!(formatter, "{length} bytes, timeout {timeout_ms} ms")?;
        let options = [
            (self.suffix.is_some(), "by address"),
            (self.is_fail_fast, "fail-fast"),
            (self.waits_for_capacity, "when ready"),
            (self.is_dropped, "dropped"),
            (self.read_delay_ms > 0, "read late"),
        ];
        options
            .iter()
            .filter(|option| option.0)
            .try_for_each(|option| write!(formatter, ", {}", option.1))
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Dequeue {
    pub role: Role,
    pub length: u32,
    pub is_intact: bool,
    /// The sender's, if the interface shows it.
    pub incarnation: Option<u64>,
    /// A clock reading that precedes the dequeue.
    pub earliest_ns: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    Framed,
    Tcp,
    Replied,
    Refused(Reason),
    Failed(Reason, Delivery),
}

impl Outcome {
    pub fn get_reason(self) -> Option<Reason> {
        match self {
            Self::Refused(reason) | Self::Failed(reason, _) => Some(reason),
            _ => None,
        }
    }

    pub fn get_delivery(self) -> Delivery {
        match self {
            Self::Refused(_) => Delivery::No,
            Self::Failed(_, delivery) => delivery,
            _ => Delivery::Yes,
        }
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Backpressure,
    TooLarge,
    Timeout,
    Unreachable,
    PeerRestarted,
    Cancelled,
    Closed,
    Rejected,
    ReplyFailed,
    Superseded,
    #[serde(other)]
    Other,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Delivery {
    No,
    Unknown,
    Yes,
}

/// Appends records from any thread. A slot's first byte is 1 once the rest is complete.
pub struct Recorder {
    mapping: MmapRaw,
    next_index: AtomicUsize,
}

impl Recorder {
    pub fn create(path: &Path) -> io::Result<Self> {
        let file = File::create_new(path)?;
        file.set_len((SLOT_COUNT * SLOT_BYTES) as u64)?;
        Ok(Self {
            mapping: MmapRaw::map_raw(&file)?,
            next_index: AtomicUsize::new(0),
        })
    }

    pub fn append_record(&self, id: u64, step: Step) {
        let index = self.next_index.fetch_add(1, Ordering::Relaxed);
        assert!(
            index < SLOT_COUNT,
            "the history exceeds {SLOT_COUNT} records"
        );
        // SAFETY: The slot is within the mapping, and only this call has its index.
        let (marker, body) = unsafe {
            let slot = self.mapping.as_mut_ptr().add(index * SLOT_BYTES);
            (
                AtomicU8::from_ptr(slot),
                std::slice::from_raw_parts_mut(slot.add(1), SLOT_BYTES - 1),
            )
        };
        let time_ns = read_clock();
        borsh::to_writer(body, &Record { time_ns, id, step }).expect("a record fits in SLOT_BYTES");
        marker.store(1, Ordering::Release);
    }
}

/// Returns no records for a process that was killed before it had created its file.
pub fn read_records(path: &Path) -> io::Result<Vec<Record>> {
    // A kill leaves at most one incomplete slot per thread.
    const MAX_GAP: usize = 256;
    let (mut records, mut gap, mut slot) = (Vec::new(), 0, [0; SLOT_BYTES]);
    if path.metadata().map_or(0, |metadata| metadata.len()) == 0 {
        return Ok(records);
    }
    let mut file = BufReader::new(File::open(path)?);
    while gap < MAX_GAP {
        file.read_exact(&mut slot)?;
        gap += 1;
        if let [1, body @ ..] = &slot {
            records.push(BorshDeserialize::deserialize(&mut &body[..])?);
            gap = 0;
        }
    }
    Ok(records)
}
