//! The source port of each dial.
//!
//! Reusing a port reuses its firewall entry. But a firewall may keep the entry of an unanswered SYN and
//! drop the later answers, or drop SYNs on recent 4-tuples, and a load balancer selects by the port. So a
//! dial can also leave the port to the driver, which selects a new one.

/// A subflow starts on one of this many dial ports, because packet filters compare the ports in order.
const INITIAL_PORT_COUNT: usize = 8;

/// One in this many refused dials is followed by a new port. No dial port may select a live backend of a load
/// balancer, but each new port that is answered takes a descriptor and an update of the device's filter.
const REFUSALS_PER_NEW_PORT: u8 = 4;

/// Bounds the firewall entries that the dials to a paused peer take.
const STALL_PORT_COUNT: u8 = 4;

#[derive(Clone, Copy)]
enum Selection {
    /// The first free dial port from `PortSelector::index` on.
    Reserved,
    New,
    /// The port that the driver selected for the last connection.
    Added(u16),
}

pub struct PortSelector {
    selection: Selection,
    index: usize,
    /// Both count since the last path, modulo their constants.
    refusal_count: u8,
    stall_count: u8,
}

impl PortSelector {
    pub fn new(random: &mut fastrand::Rng) -> Self {
        Self {
            selection: Selection::Reserved,
            index: random.usize(..1 << 16) % INITIAL_PORT_COUNT,
            refusal_count: 0,
            stall_count: 0,
        }
    }

    /// Returns a port for which `is_free` holds, or `None` for a new one.
    pub fn select_port(
        &mut self,
        dial_ports: &[u16],
        is_free: impl Fn(u16) -> bool,
    ) -> Option<u16> {
        match self.selection {
            Selection::New => return None,
            Selection::Added(port) if is_free(port) => return Some(port),
            Selection::Added(_) | Selection::Reserved => {}
        }
        let (index, port) = (self.index..self.index + dial_ports.len())
            .map(|index| (index, dial_ports[index % dial_ports.len()]))
            .find(|&(_, port)| is_free(port))?;
        self.set_index(index);
        Some(port)
    }

    /// Records the `port` that the driver has selected, or `None` if it cannot carry a flow.
    pub fn handle_new_port(&mut self, port: Option<u16>) {
        self.selection = port.map_or(Selection::Reserved, Selection::Added);
    }

    pub fn set_index(&mut self, index: usize) {
        (self.selection, self.index) = (Selection::Reserved, index);
    }

    /// Makes the next dial use the next dial port.
    pub fn rotate_port(&mut self) {
        self.set_index(self.index + 1);
    }

    /// Makes the next dial use a new port, and later ones avoid the current dial port.
    pub fn abandon_port(&mut self) {
        self.index += usize::from(matches!(self.selection, Selection::Reserved));
        self.selection = Selection::New;
    }

    pub fn handle_refusal(&mut self) {
        self.refusal_count = (self.refusal_count + 1) % REFUSALS_PER_NEW_PORT;
        match self.refusal_count {
            0 => self.selection = Selection::New,
            _ => self.rotate_port(),
        }
    }

    /// Handles a connection on which the peer's process was silent. A SYN proxy may hold a stale entry for it.
    pub fn handle_stall(&mut self) {
        let first_index = self.index.saturating_sub(self.stall_count.into());
        self.stall_count = (self.stall_count + 1) % STALL_PORT_COUNT;
        self.set_index(first_index + usize::from(self.stall_count));
    }

    pub fn handle_path_opened(&mut self) {
        (self.refusal_count, self.stall_count) = (0, 0);
    }
}
