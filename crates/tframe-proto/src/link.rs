//! State shared by all engines on one network link.

/// A network link. Clones share its transmit queue limit and its grant budget.
#[derive(Clone, Debug)]
pub struct Link(Option<u64>);

impl Link {
    /// Returns a link of the given rate. With `None`, as for a virtual interface, transmission is
    /// not paced and windows follow the measured arrival rate alone.
    pub fn new(bits_per_second: Option<u64>) -> Self {
        Self(bits_per_second)
    }

    /// Returns the rate in bits per second.
    pub fn get_rate(&self) -> Option<u64> {
        self.0
    }
}
