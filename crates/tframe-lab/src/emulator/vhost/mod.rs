//! The emulator's threads for hosts on the DPDK device.
//!
//! A payload is copied once. A reader parses the headers in the sender's buffer, a shard runs the
//! model on them, and the receiver's writer copies each segment from that buffer to the receiver's.
#![allow(unsafe_code)]

mod channel;
mod payload;
mod reader;
mod shard;
mod writer;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;

use self::channel::{Receiver, Sender, create_channel};
use self::reader::Reader;
use self::shard::Shard;
use self::writer::Writer;
use super::model::Model;
use super::{EmulatorResult, Shared};
use crate::vhost::{TransmitQueue, VhostPort};

/// Most packets taken from one queue in one iteration.
const BATCH_PACKETS: usize = 32;
/// Least time between two releases of buffers, each of which misses the cache once per channel.
const RELEASE_INTERVAL_NS: u64 = 8000;
/// An emulator without a core of its own polls at this interval.
const IDLE_SLEEP: Duration = Duration::from_micros(20);
/// About 0.2 µs.
const IDLE_PAUSES: usize = 8;

/// Keeps the hosts' memory mapped until the last thread has ended.
type RetiredQueues = Arc<Mutex<Vec<TransmitQueue>>>;

/// The work of one thread.
pub(super) struct Worker {
    reader: Reader,
    shard_inputs: Vec<Receiver>,
    shard_outputs: Vec<Sender>,
    writers: Vec<Writer>,
}

impl Worker {
    /// Returns each host's port and each thread's worker.
    pub fn create_all(shared: &Shared) -> Result<(Vec<VhostPort>, Vec<Self>)> {
        let layout = &shared.layout;
        let retired_queues = RetiredQueues::default();
        let create_worker = |_| Self {
            reader: Reader::new(retired_queues.clone()),
            shard_inputs: Vec::new(),
            shard_outputs: Vec::new(),
            writers: Vec::new(),
        };
        let mut workers: Vec<_> = (0..layout.thread_count).map(create_worker).collect();
        let mut ports = Vec::new();
        for host in 0..layout.host_count {
            let (port, transmit_queues, receive_queues) = VhostPort::create(layout.queue_count)?;
            ports.push(port);
            let reader = layout.get_reader(host);
            workers[reader].reader.add_host(host, transmit_queues);
            for shard in workers[reader].reader.senders.len()..layout.shard_count {
                let (sender, receiver) = create_channel();
                workers[reader].reader.senders.push(sender);
                workers[shard].shard_inputs.push(receiver);
            }
            let connect_shard = |worker: &mut Self| {
                let (sender, receiver) = create_channel();
                worker.shard_outputs.push(sender);
                receiver
            };
            let receivers = workers[..layout.shard_count]
                .iter_mut()
                .map(connect_shard)
                .collect();
            workers[layout.get_writer(host)]
                .writers
                .push(Writer::new(receive_queues, receivers));
        }
        Ok((ports, workers))
    }

    pub fn run(mut self, index: usize, shared: &Arc<Shared>, seed: u64) -> Result<EmulatorResult> {
        let mut shard = (index < shared.layout.shard_count).then(|| {
            Shard::new(
                Model::new(index, shared.clone(), seed),
                self.shard_inputs,
                self.shard_outputs,
            )
        });
        let mut result = EmulatorResult::default();
        let mut next_release_ns = 0;
        result.busiest_thread_load = shared.run_until_stopped(|now_ns| {
            let mut is_busy = self.reader.read_packets(shared, now_ns, &mut result);
            if let Some(shard) = &mut shard {
                is_busy |= shard.forward_packets(shared, now_ns);
            }
            for writer in &mut self.writers {
                is_busy |= writer.write_packets(shared, now_ns, &mut result);
            }
            if now_ns >= next_release_ns {
                next_release_ns = now_ns + RELEASE_INTERVAL_NS;
                if let Some(shard) = &mut shard {
                    shard.release_buffers(now_ns);
                }
                self.reader.release_buffers();
            }
            if !is_busy && !shared.layout.busy_poll {
                std::thread::sleep(IDLE_SLEEP);
            } else if !is_busy {
                // A host may be on the other thread of this core.
                (0..IDLE_PAUSES).for_each(|_| std::hint::spin_loop());
            }
            Ok(is_busy)
        })?;
        if let Some(shard) = shard {
            result.stats.merge(&shard.get_stats());
        }
        Ok(result)
    }
}
