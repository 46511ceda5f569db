//! The messages of the vhost-user protocol that DPDK's virtio-user driver sends.

use std::io::{IoSliceMut, PipeReader, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};

use super::memory::Memory;
use super::queues::RingSlot;
use super::ring::Ring;

const GET_FEATURES: u32 = 1;
const SET_FEATURES: u32 = 2;
const SET_OWNER: u32 = 3;
const SET_MEM_TABLE: u32 = 5;
const SET_VRING_NUM: u32 = 8;
const SET_VRING_ADDR: u32 = 9;
const SET_VRING_BASE: u32 = 10;
const GET_VRING_BASE: u32 = 11;
const SET_VRING_KICK: u32 = 12;
const SET_VRING_CALL: u32 = 13;
const GET_PROTOCOL_FEATURES: u32 = 15;
const SET_PROTOCOL_FEATURES: u32 = 16;
const SET_VRING_ENABLE: u32 = 18;
/// Version 1, and the bit that marks a reply.
const REPLY_FLAGS: u32 = 1 | 4;

const CHECKSUM_OFFLOADS: u64 = 1 | 1 << 1;
const HOST_TSO: u64 = 1 << 11 | 1 << 12;
const MULTIQUEUE: u64 = 1 << 22;
const PROTOCOL_FEATURES: u64 = 1 << 30;
/// Virtio 1, packed rings, and buffers that are used in order.
const REQUIRED_FEATURES: u64 = 1 << 32 | 1 << 34 | 1 << 35;
const PROTOCOL_MULTIQUEUE: u64 = 1;

const MAX_REGIONS: usize = 8;
const MAX_WORDS: usize = 1 + 4 * MAX_REGIONS;

struct Request {
    kind: u32,
    /// The payload, followed by zeros.
    words: [u64; MAX_WORDS],
    descriptors: Vec<OwnedFd>,
}

#[derive(Default)]
struct RingSettings {
    size: u32,
    addresses: [u64; 3],
    interrupt: Option<OwnedFd>,
    /// Present until the first kick, which starts the ring.
    kick: Option<OwnedFd>,
}

struct Connection<'a> {
    stream: UnixStream,
    slots: &'a [Arc<RingSlot>],
    settings: Vec<RingSettings>,
    regions: Vec<([u64; 4], OwnedFd)>,
    /// Mapped when the first ring starts, because the driver resets the device several times before.
    memory: Option<Arc<Memory>>,
}

/// Serves one connection after another until `stop_pipe` is closed.
pub(super) fn serve_front_ends(
    listener: &UnixListener,
    stop_pipe: &PipeReader,
    slots: &[Arc<RingSlot>],
) {
    while let Ok(1) = wait_for_input([stop_pipe.as_fd(), listener.as_fd()])
        && let Ok((stream, _)) = listener.accept()
    {
        let mut connection = Connection {
            stream,
            slots,
            settings: slots.iter().map(|_| RingSettings::default()).collect(),
            regions: Vec::new(),
            memory: None,
        };
        if let Err(error) = connection.serve_requests(stop_pipe) {
            eprintln!("closing a vhost-user connection: {error:#}");
        }
        slots.iter().for_each(|slot| slot.set_ring(None));
    }
}

/// Returns the index of the first of `descriptors` that is readable.
fn wait_for_input<'a>(descriptors: impl IntoIterator<Item = BorrowedFd<'a>>) -> Result<usize> {
    let mut entries: Vec<_> = descriptors
        .into_iter()
        .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN))
        .collect();
    retry_on_intr(|| poll(&mut entries, None))?;
    entries
        .iter()
        .position(|entry| !entry.revents().is_empty())
        .context("poll reported no descriptor")
}

impl Connection<'_> {
    fn serve_requests(&mut self, stop_pipe: &PipeReader) -> Result<()> {
        loop {
            let (rings, kicks): (Vec<_>, Vec<_>) = (self.settings.iter().enumerate())
                .filter_map(|(index, settings)| Some((index, settings.kick.as_ref()?.as_fd())))
                .unzip();
            match wait_for_input(
                [stop_pipe.as_fd(), self.stream.as_fd()]
                    .into_iter()
                    .chain(kicks),
            )? {
                0 => return Ok(()),
                1 => match self.read_request()? {
                    Some(request) => self.handle_request(request)?,
                    None => return Ok(()),
                },
                // Requests that were sent before the kick may have arrived since the poll.
                _ if rustix::io::ioctl_fionread(&self.stream)? > 0 => {}
                index => self.start_ring(rings[index - 2])?,
            }
        }
    }

    fn read_request(&mut self) -> Result<Option<Request>> {
        let mut header = [[0; 4]; 3];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_REGIONS))];
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let buffers = &mut [IoSliceMut::new(header.as_flattened_mut())];
        let flags = RecvFlags::WAITALL | RecvFlags::CMSG_CLOEXEC;
        if rustix::net::recvmsg(&self.stream, buffers, &mut ancillary, flags)?.bytes
            < size_of_val(&header)
        {
            return Ok(None);
        }
        let [kind, _, length] = header.map(u32::from_ne_bytes);
        let mut words = [[0; 8]; MAX_WORDS];
        let payload = words.as_flattened_mut().get_mut(..length as usize);
        self.stream
            .read_exact(payload.with_context(|| format!("request {kind} has {length} bytes"))?)?;
        let mut descriptors = Vec::new();
        for message in ancillary.drain() {
            if let RecvAncillaryMessage::ScmRights(received) = message {
                descriptors.extend(received);
            }
        }
        Ok(Some(Request {
            kind,
            words: words.map(u64::from_ne_bytes),
            descriptors,
        }))
    }

    fn send_reply(&mut self, kind: u32, value: u64) -> Result<()> {
        let header = [kind, REPLY_FLAGS, 8].map(u32::to_ne_bytes);
        Ok(self
            .stream
            .write_all(&[header.as_flattened(), &value.to_ne_bytes()].concat())?)
    }

    fn handle_request(
        &mut self,
        Request {
            kind,
            words,
            mut descriptors,
        }: Request,
    ) -> Result<()> {
        // A request for a ring starts with the ring's index.
        let index = usize::from(words[0] as u8);
        let settings = self
            .settings
            .get_mut(index)
            .with_context(|| format!("ring {index} does not exist"));
        match kind {
            GET_FEATURES => {
                let features = REQUIRED_FEATURES
                    | PROTOCOL_FEATURES
                    | MULTIQUEUE
                    | CHECKSUM_OFFLOADS
                    | HOST_TSO;
                self.send_reply(kind, features)?;
            }
            GET_PROTOCOL_FEATURES => self.send_reply(kind, PROTOCOL_MULTIQUEUE)?,
            SET_FEATURES => ensure!(
                words[0] & REQUIRED_FEATURES == REQUIRED_FEATURES,
                "the driver needs packed_vq=1 and in_order=1"
            ),
            // A ring that is not enabled is never kicked, and every ring starts at position 0.
            SET_OWNER | SET_PROTOCOL_FEATURES | SET_VRING_ENABLE | SET_VRING_BASE => {}
            SET_MEM_TABLE => {
                self.regions = words[1..]
                    .as_chunks()
                    .0
                    .iter()
                    .copied()
                    .zip(descriptors)
                    .collect();
                self.memory = None;
            }
            SET_VRING_NUM => settings?.size = (words[0] >> 32) as u32,
            SET_VRING_ADDR => settings?.addresses = [words[1], words[3], words[2]],
            SET_VRING_CALL => settings?.interrupt = descriptors.pop(),
            SET_VRING_KICK => settings?.kick = descriptors.pop(),
            GET_VRING_BASE => {
                // The driver frees the ring after the reply.
                if settings?.kick.take().is_none() {
                    self.slots[index].set_ring(None);
                    self.slots[index].wait_for_queue();
                }
                self.send_reply(kind, index as u64)?;
            }
            _ => bail!("request {kind} is not supported"),
        }
        Ok(())
    }

    fn start_ring(&mut self, index: usize) -> Result<()> {
        let memory = match &self.memory {
            Some(memory) => memory,
            None => {
                let mut memory = Memory::default();
                for (description, file) in &self.regions {
                    memory.add_region(*description, file)?;
                }
                self.memory.insert(Arc::new(memory))
            }
        };
        let settings = &mut self.settings[index];
        settings.kick = None;
        let ring = Ring::open(
            memory.clone(),
            settings.size,
            settings.addresses,
            settings.interrupt.take(),
        )?;
        self.slots[index].set_ring(Some(ring));
        Ok(())
    }
}
