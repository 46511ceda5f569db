//! The loop of one emulator thread.

use std::mem::MaybeUninit;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rtrb::Consumer;
use rustix::event::{PollFd, PollFlags, Timespec, epoll};
use rustix::fd::OwnedFd;
use rustix::io::retry_on_intr;
use tframe_fabric::{Delivery, DropReason, flags};
use tframe_io::ring::{RingLink, RingQueue, Side};

use super::channel::{self, Message, Senders};
use super::shard::Shard;
use super::{Attachment, EmulatorResult, KernelPort, KernelReader, KernelWriter, Shared};

/// Most packets read from one kernel queue in one iteration.
const READ_BATCH: usize = 32;
/// Most kernel queues read in one iteration.
const EVENT_BATCH: usize = 256;
/// Most messages taken from one thread in one iteration: the weight of a NAPI poll.
const MESSAGE_BATCH: usize = 64;
/// A shard with rings looks at idle kernel ports this often, to keep system calls off its path.
const IDLE_PORT_INTERVAL_NS: u64 = 25_000;
/// Longest sleep, which bounds the time to stop.
const MAX_SLEEP_NS: u64 = 20_000_000;

struct Reader {
    port: KernelReader,
    /// For each queue that the last batch did not empty, when it was last empty.
    backlog_since_ns: Vec<Option<u64>>,
}

struct Writer {
    port: KernelWriter,
    needs_flush: bool,
}

pub(super) struct Worker {
    shared: Arc<Shared>,
    /// Indexed by host.
    readers: Vec<Option<Reader>>,
    /// Indexed by host.
    writers: Vec<Option<Writer>>,
    /// Watches the queues of `readers`. An event holds the host above the queue's 16 bits.
    epoll: OwnedFd,
    last_port_poll_ns: u64,
    next_port_poll_ns: u64,
    unflushed_hosts: Vec<usize>,
    senders: Senders,
    receivers: Vec<Consumer<Message>>,
    result: EmulatorResult,
}

impl Worker {
    /// Returns each thread's worker, with the ring queues for its shard. `ports` and `rings` are
    /// indexed by host.
    pub fn create_all(
        shared: &Arc<Shared>,
        ports: Vec<KernelPort>,
        rings: &[Vec<RingLink>],
    ) -> Result<Vec<(Self, Vec<Vec<RingQueue>>)>> {
        let layout = &shared.layout;
        // Indexed by thread, host and endpoint.
        let create_lists = |_| rings.iter().map(|_| Vec::new()).collect();
        let mut ring_queues: Vec<Vec<_>> = (0..layout.thread_count).map(create_lists).collect();
        for (host, host_rings) in rings.iter().enumerate() {
            for ring in host_rings {
                let queues = RingQueue::open_all(&ring.get_path(), Side::Network)?;
                for (lists, queue) in ring_queues.iter_mut().zip(queues) {
                    lists[host].push(queue);
                }
            }
        }
        let mut workers = Vec::new();
        for (senders, receivers) in channel::create_mesh(layout.thread_count) {
            workers.push(Self {
                shared: shared.clone(),
                readers: (0..layout.host_count).map(|_| None).collect(),
                writers: (0..layout.host_count).map(|_| None).collect(),
                epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
                last_port_poll_ns: 0,
                next_port_poll_ns: u64::MAX,
                unflushed_hosts: Vec::new(),
                senders,
                receivers,
                result: EmulatorResult::default(),
            });
        }
        for (host, port) in ports.into_iter().enumerate() {
            let worker = &mut workers[layout.get_reader(host)];
            for (queue, descriptor) in port.reader.list_descriptors().enumerate() {
                let data = epoll::EventData::new_u64((host << 16 | queue) as u64);
                epoll::add(&worker.epoll, descriptor, data, epoll::EventFlags::IN)?;
            }
            worker.next_port_poll_ns = 0;
            worker.readers[host] = Some(Reader {
                port: port.reader,
                backlog_since_ns: vec![None; layout.queue_count],
            });
            workers[layout.get_writer(host)].writers[host] = Some(Writer {
                port: port.writer,
                needs_flush: false,
            });
        }
        Ok(workers.into_iter().zip(ring_queues).collect())
    }

    pub fn run(mut self, mut shard: Option<Shard>) -> Result<EmulatorResult> {
        let shared = self.shared.clone();
        self.result.busiest_thread_load = shared.run_until_stopped(|now_ns| {
            let is_busy = self.run_iteration(&mut shard, now_ns)?;
            if !is_busy && !shared.layout.busy_poll {
                self.sleep(shard.as_mut().expect("the only thread is a shard"))?;
            }
            Ok(is_busy)
        })?;
        if let Some(shard) = shard {
            self.result.stats.merge(&shard.get_stats());
        }
        self.result.overload_drops += self.senders.drop_count;
        Ok(self.result)
    }

    /// Returns whether it moved a packet.
    fn run_iteration(&mut self, shard: &mut Option<Shard>, now_ns: u64) -> Result<bool> {
        let mut is_busy =
            now_ns >= self.next_port_poll_ns && self.read_ports(now_ns, shard.is_some())?;
        is_busy |= self.handle_messages(shard)?;
        if let Some(shard) = shard {
            let (senders, result) = (&mut self.senders, &mut self.result);
            is_busy |= shard.read_rings(now_ns, senders, result);
            let now_ns = if is_busy {
                self.shared.get_time()
            } else {
                now_ns
            };
            is_busy |= shard.deliver_due_packets(now_ns, senders, result);
        }
        Ok(is_busy)
    }

    fn read_ports(&mut self, poll_ns: u64, is_shard: bool) -> Result<bool> {
        let shared = &*self.shared;
        let mut buffer = [MaybeUninit::uninit(); EVENT_BATCH];
        let (events, _) = epoll::wait(&self.epoll, &mut buffer, Some(&Timespec::default()))?;
        for event in &*events {
            let key = event.data.u64() as usize;
            let (host, queue) = (key >> 16, key & 0xffff);
            let owned = self.readers[host].as_mut().expect("the port is registered");
            let empty_ns = *owned.backlog_since_ns[queue].get_or_insert(self.last_port_poll_ns);
            for _ in 0..READ_BATCH {
                let received = (owned.port.receive(queue))
                    .with_context(|| format!("cannot read from the interface of host {host}"))?;
                let Some(parsed) = received else {
                    owned.backlog_since_ns[queue] = None;
                    break;
                };
                let Ok(transmission) = parsed else {
                    self.result.stats.count_drop(DropReason::Malformed, 0);
                    continue;
                };
                let time_ns = shared.get_time();
                if shared.is_measured(time_ns) {
                    self.result.read_delay.record(time_ns - empty_ns);
                }
                let header = &transmission.packet.header;
                let shard = shared.layout.get_shard(&shared.network, host, header);
                let message = Message::Transmit {
                    time_ns,
                    host,
                    transmission,
                    ring: None,
                };
                self.senders.send(shard, message);
            }
        }
        self.last_port_poll_ns = poll_ns;
        let has_rings = is_shard && shared.layout.attachment == Attachment::Ring;
        if events.is_empty() && has_rings && shared.layout.busy_poll {
            self.next_port_poll_ns = poll_ns + IDLE_PORT_INTERVAL_NS;
        }
        Ok(!events.is_empty())
    }

    fn handle_messages(&mut self, shard: &mut Option<Shard>) -> Result<bool> {
        let mut has_messages = false;
        for index in 0..self.receivers.len() {
            let mut delivery_count = 0;
            while delivery_count < MESSAGE_BATCH
                && let Ok(message) = self.receivers[index].pop()
            {
                has_messages = true;
                match message {
                    Message::Transmit {
                        time_ns,
                        host,
                        transmission,
                        ring,
                    } => {
                        let shard = shard.as_mut().expect("the thread is a shard");
                        // Fallback resets a flow through the ring and then dials the same addresses
                        // through the kernel. A NIC would send the two in that order.
                        if ring.is_none() && transmission.packet.header.has_flag(flags::SYN) {
                            shard.read_rings(time_ns, &mut self.senders, &mut self.result);
                        }
                        shard.transmit(time_ns, host, transmission, ring);
                    }
                    Message::Deliver(delivery) => {
                        delivery_count += 1;
                        self.deliver(delivery)?;
                    }
                }
            }
        }
        for host in self.unflushed_hosts.drain(..) {
            let owned = self.writers[host].as_mut().expect("the port took a packet");
            owned.needs_flush = false;
            let stats = &mut self.result.stats;
            (owned.port)
                .flush(&mut |length| stats.count_drop(DropReason::RxQueueFull, length))
                .with_context(|| format!("cannot write to the interface of host {host}"))?;
        }
        Ok(has_messages)
    }

    fn deliver(&mut self, delivery: Delivery) -> Result<()> {
        let host = delivery.host;
        let owned = self.writers[host]
            .as_mut()
            .expect("the thread owns the port");
        if !std::mem::replace(&mut owned.needs_flush, true) {
            self.unflushed_hosts.push(host);
        }
        let now_ns = self.shared.get_time();
        if self.shared.is_measured(now_ns) {
            (self.result.delivery_lateness).record(now_ns.saturating_sub(delivery.time_ns));
        }
        let stats = &mut self.result.stats;
        let count_drop = &mut |length| stats.count_drop(DropReason::RxQueueFull, length);
        (owned.port.deliver(delivery, count_drop))
            .with_context(|| format!("cannot write to the interface of host {host}"))
    }

    /// Sleeps until a packet arrives or is due. Only an emulator of one thread sleeps.
    fn sleep(&mut self, shard: &mut Shard) -> Result<()> {
        let due_ns = shard.prepare_sleep().unwrap_or(u64::MAX);
        let timeout_ns = (due_ns.saturating_sub(self.shared.get_time())).min(MAX_SLEEP_NS);
        if timeout_ns == 0 {
            return Ok(());
        }
        let mut descriptors: Vec<_> = (shard.list_descriptors())
            .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN))
            .chain([PollFd::new(&self.epoll, PollFlags::IN)])
            .collect();
        let timeout = Timespec::try_from(Duration::from_nanos(timeout_ns))?;
        retry_on_intr(|| rustix::event::poll(&mut descriptors, Some(&timeout)))?;
        // The time to wake up is part of the machine noise, not of the read delay.
        self.last_port_poll_ns = self.shared.get_time();
        shard.end_sleep(self.last_port_poll_ns);
        Ok(())
    }
}
