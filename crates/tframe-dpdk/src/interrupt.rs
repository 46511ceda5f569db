//! The receive interrupt of one queue.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use crate::ffi;

pub struct Interrupt {
    port: u16,
    queue: u16,
    descriptor: OwnedFd,
    is_enabled: bool,
}

impl Interrupt {
    /// Disables the interrupt of a started queue. Returns `None` if the driver has none.
    ///
    /// # Safety
    /// The result may be used only by the queue's owner, while the port is open.
    pub unsafe fn open(port: u16, queue: u16) -> Option<Self> {
        // SAFETY: The queue has been started, and the driver keeps its descriptor open.
        let descriptor = unsafe {
            // The second is mlx5's answer while there is no event.
            [0, -libc::EAGAIN]
                .contains(&ffi::rte_eth_dev_rx_intr_disable(port, queue))
                .then(|| ffi::rte_eth_dev_rx_intr_ctl_q_get_fd(port, queue))
                .filter(|&descriptor| descriptor >= 0)
                .and_then(|descriptor| {
                    BorrowedFd::borrow_raw(descriptor).try_clone_to_owned().ok()
                })?
        };
        Some(Self {
            port,
            queue,
            descriptor,
            is_enabled: false,
        })
    }

    /// Makes the next packet raise an event, and returns whether the driver agreed.
    pub fn enable(&mut self) -> bool {
        self.is_enabled = true;
        // SAFETY: The caller owns the queue.
        unsafe {
            // mlx5 cannot disarm a queue. If the last sleep ended without a packet, a later one has raised
            // an event, and the NIC ignores the next request until the disabling call has read it.
            ffi::rte_eth_dev_rx_intr_disable(self.port, self.queue);
            ffi::rte_eth_dev_rx_intr_enable(self.port, self.queue) == 0
        }
    }

    /// Returns whether it was enabled.
    #[inline]
    pub fn disable(&mut self) -> bool {
        if self.is_enabled {
            // SAFETY: The caller owns the queue.
            unsafe { ffi::rte_eth_dev_rx_intr_disable(self.port, self.queue) };
        }
        std::mem::take(&mut self.is_enabled)
    }
}

impl AsFd for Interrupt {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use std::ffi::c_int;
    use std::sync::Mutex;

    use super::*;

    /// A model of an mlx5 completion queue, which replaces DPDK's two calls in this executable.
    struct CompletionQueue {
        is_armed: bool,
        raised_count: u32,
        /// The driver's `cq_arm_sn`.
        read_count: u32,
    }

    static QUEUE: Mutex<CompletionQueue> = Mutex::new(CompletionQueue {
        is_armed: false,
        raised_count: 0,
        read_count: 0,
    });

    #[unsafe(no_mangle)]
    extern "C" fn rte_eth_dev_rx_intr_enable(_port: u16, _queue: u16) -> c_int {
        let mut queue = QUEUE.lock().unwrap();
        queue.is_armed |= queue.read_count == queue.raised_count;
        0
    }

    #[unsafe(no_mangle)]
    extern "C" fn rte_eth_dev_rx_intr_disable(_port: u16, _queue: u16) -> c_int {
        let mut queue = QUEUE.lock().unwrap();
        if queue.read_count == queue.raised_count {
            return -libc::EAGAIN;
        }
        queue.read_count += 1;
        0
    }

    /// Returns whether the packet raised an event.
    fn receive_packet() -> bool {
        let mut queue = QUEUE.lock().unwrap();
        queue.raised_count += u32::from(queue.is_armed);
        std::mem::take(&mut queue.is_armed)
    }

    #[test]
    fn packet_ends_a_sleep_after_an_event_that_came_while_polling() {
        let mut interrupt = Interrupt {
            port: 0,
            queue: 0,
            descriptor: tempfile::tempfile().unwrap().into(),
            is_enabled: false,
        };
        // A timer ends the first sleep, and a packet follows.
        assert!(interrupt.enable() && interrupt.disable());
        assert!(receive_packet());
        for _ in 0..2 {
            assert!(interrupt.enable());
            assert!(receive_packet());
            assert!(interrupt.disable());
        }
    }
}
