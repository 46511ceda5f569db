//! The ports whose packets belong to a group of devices.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use crate::bpf::PortTable;

/// A set of ports that its clones share.
#[derive(Clone)]
pub struct PortSet {
    words: Arc<[AtomicU64; 1024]>,
    /// A copy for eBPF programs.
    table: Arc<OnceLock<PortTable>>,
}

impl FromIterator<u16> for PortSet {
    fn from_iter<T: IntoIterator<Item = u16>>(ports: T) -> Self {
        let set = Self {
            words: Arc::new([const { AtomicU64::new(0) }; _]),
            table: Arc::default(),
        };
        ports.into_iter().for_each(|port| set.insert(port));
        set
    }
}

impl PortSet {
    /// Adds `port`.
    pub fn insert(&self, port: u16) {
        self.words[usize::from(port / 64)].fetch_or(1 << (port % 64), Ordering::Relaxed);
        self.update_table(port, true);
    }

    /// Removes `port`.
    pub fn remove(&self, port: u16) {
        self.words[usize::from(port / 64)].fetch_and(!(1 << (port % 64)), Ordering::Relaxed);
        self.update_table(port, false);
    }

    #[inline(always)]
    pub(crate) fn contains(&self, port: u16) -> bool {
        self.words[usize::from(port / 64)].load(Ordering::Relaxed) >> (port % 64) & 1 != 0
    }

    /// Returns an eBPF table that follows the set. No port may be removed during the first call.
    pub(crate) fn open_table(&self) -> io::Result<&PortTable> {
        if let Some(table) = self.table.get() {
            return Ok(table);
        }
        let table = PortTable::create()?;
        let table = self.table.get_or_init(|| table);
        for port in (0..=u16::MAX).filter(|&port| self.contains(port)) {
            table.set_member(port, true);
        }
        Ok(table)
    }

    fn update_table(&self, port: u16, is_member: bool) {
        if let Some(table) = self.table.get() {
            table.set_member(port, is_member);
        }
    }
}
