//! What leaves a partition.

use bytes::Bytes;

use crate::Packet;
use crate::event_queue::Event;

/// A packet that reaches a host.
#[derive(Debug)]
pub struct Delivery<P = Bytes> {
    /// When it enters the receive queue. This never decreases for one host.
    pub time_ns: u64,
    /// The receiving host.
    pub host: usize,
    /// The RSS queue.
    pub queue: usize,
    /// The RSS hash.
    pub hash: u32,
    /// The packet.
    pub packet: Packet<P>,
}

/// A packet on its way to another partition.
#[derive(Debug)]
pub struct Transit<P = Bytes> {
    pub(crate) time_ns: u64,
    pub(crate) origin: u16,
    pub(crate) target: u16,
    pub(crate) packet: Packet<P>,
}

impl<P> Transit<P> {
    /// Returns when it arrives.
    pub fn get_time_ns(&self) -> u64 {
        self.time_ns
    }
}

impl<P> Event for Transit<P> {
    #[inline]
    fn get_time(&self) -> u64 {
        self.time_ns
    }

    #[inline]
    fn get_origin(&self) -> u16 {
        self.origin
    }
}

/// Where a partition writes.
pub trait Output<P = Bytes> {
    /// Takes a packet for a host, ahead of its time.
    fn deliver(&mut self, delivery: Delivery<P>);

    /// Takes a packet for [`Partition::receive`](crate::Partition::receive) of the partition with index `partition`.
    fn forward(&mut self, partition: usize, transit: Transit<P>);
}

/// An [`Output`] that collects.
#[derive(Debug)]
pub struct Outbox<P = Bytes> {
    /// Packets for hosts.
    pub deliveries: Vec<Delivery<P>>,
    /// Packets for other partitions, with the partition's index.
    pub transits: Vec<(usize, Transit<P>)>,
}

impl<P> Default for Outbox<P> {
    fn default() -> Self {
        Self {
            deliveries: Vec::new(),
            transits: Vec::new(),
        }
    }
}

impl<P> Output<P> for Outbox<P> {
    #[inline]
    fn deliver(&mut self, delivery: Delivery<P>) {
        self.deliveries.push(delivery);
    }

    #[inline]
    fn forward(&mut self, partition: usize, transit: Transit<P>) {
        self.transits.push((partition, transit));
    }
}
