//! How many one-way messages and requests an engine passes on ahead of their dequeues.
//!
//! The engine serves peers in rotation and refuses what cannot finish in time, which works only on
//! the messages that it still has. So the application gets just enough to stay busy.

use tframe_proto::{HANDLE_WINDOW_BYTES, Nanos, SHORT_MESSAGE_BYTES};

/// One sender's messages in the window take the application about this long.
const TARGET_NS: Nanos = 250_000;
const MEASUREMENT_NS: Nanos = 8 * TARGET_NS;
const MIN_SENDER_LIMIT: usize = 2;
const MAX_SENDER_LIMIT: usize = 2048;

pub(super) struct Window {
    /// The most messages of one sender. All senders together get twice as many.
    sender_limit: usize,
    message_count: usize,
    byte_count: usize,
    /// Whether long payloads are copied to another process. They then have limits of their own, so that
    /// no short message waits for a copy.
    pub(super) copies_long_messages: bool,
    /// The part of `message_count` that is copied.
    copied_count: usize,
    /// Since when the application has had messages without interruption.
    measured_since: Option<Nanos>,
    dequeue_count: usize,
    /// Whether the current batch has returned a message to the engine.
    has_requeues: bool,
    /// Whether a receiver has found no message since the last batch, while the engine had more.
    pub(super) has_starved_receiver: bool,
    /// How many dequeues must precede the next growth for such a receiver. It sees the last one only after them.
    growth_delay: usize,
    /// The duration of the engine's last pass. The application must have work for two of them.
    pub(super) pass_ns: Nanos,
}

impl Window {
    pub(super) fn new() -> Self {
        Self {
            sender_limit: MIN_SENDER_LIMIT,
            message_count: 0,
            byte_count: 0,
            copies_long_messages: false,
            copied_count: 0,
            measured_since: None,
            dequeue_count: 0,
            has_requeues: false,
            has_starved_receiver: false,
            growth_delay: 0,
            pass_ns: 0,
        }
    }

    pub(super) fn get_sender_limit(&self) -> usize {
        self.sender_limit
    }

    pub(super) fn get_message_count(&self) -> usize {
        self.message_count
    }

    #[inline]
    pub(super) fn is_full(&self) -> bool {
        self.message_count.saturating_sub(self.copied_count) >= 2 * self.sender_limit
            || (self.byte_count >= HANDLE_WINDOW_BYTES && !self.copies_long_messages)
    }

    #[inline]
    pub(super) fn is_full_of_copies(&self) -> bool {
        self.copied_count >= self.sender_limit
            || (self.byte_count >= HANDLE_WINDOW_BYTES && self.copies_long_messages)
    }

    #[inline]
    pub(super) fn is_copied(&self, length: usize) -> bool {
        self.copies_long_messages && length > SHORT_MESSAGE_BYTES
    }

    #[inline]
    pub(super) fn add_message(&mut self, length: usize) {
        self.message_count += 1;
        self.copied_count += usize::from(self.is_copied(length));
        self.byte_count += length;
    }

    #[inline]
    pub(super) fn remove_message(&mut self, length: usize, is_requeued: bool) {
        self.message_count = self.message_count.saturating_sub(1);
        self.copied_count = self
            .copied_count
            .saturating_sub(self.is_copied(length).into());
        self.byte_count = self.byte_count.saturating_sub(length);
        self.dequeue_count += usize::from(!is_requeued);
        self.growth_delay = self.growth_delay.saturating_sub((!is_requeued).into());
        self.has_requeues |= is_requeued;
    }

    /// Follows a batch of dequeues. The window doubles if the application emptied it while the engine
    /// `has_backlog`, and otherwise follows the application's rate. A requeue is no work of the application.
    ///
    /// Several receivers never empty it at once, so it also doubles for one that has starved. Their rate
    /// would otherwise follow the window down whenever a message takes longer than the target to reach them.
    pub(super) fn adjust_limit(&mut self, now: Nanos, has_backlog: bool) {
        let target_ns = TARGET_NS.max(2 * self.pass_ns);
        let has_requeues = std::mem::take(&mut self.has_requeues);
        let is_starved = std::mem::take(&mut self.has_starved_receiver);
        let limit = match self.measured_since {
            _ if self.message_count == 0 && !has_requeues => {
                self.sender_limit << u8::from(has_backlog)
            }
            _ if is_starved && !has_requeues && self.growth_delay > 0 => self.sender_limit,
            _ if is_starved && !has_requeues => {
                self.growth_delay = self.message_count;
                2 * self.sender_limit
            }
            Some(start) if now < start + MEASUREMENT_NS => return,
            Some(start) => ((self.dequeue_count as u64 * target_ns).div_ceil(now - start) as usize)
                .max(self.sender_limit / 2),
            None => self.sender_limit,
        };
        self.sender_limit = limit.clamp(MIN_SENDER_LIMIT, MAX_SENDER_LIMIT);
        self.measured_since = (self.message_count > 0).then_some(now);
        self.dequeue_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Refills the window every `interval_ns` for a reader that takes at most `batch_length`
    /// messages in between. Returns the length of the last batch.
    fn run_reader(
        window: &mut Window,
        now: &mut Nanos,
        interval_ns: Nanos,
        batch_length: usize,
    ) -> usize {
        let mut count = 0;
        for _ in 0..100 {
            while !window.is_full() {
                window.add_message(600);
            }
            *now += interval_ns;
            count = window.get_message_count().min(batch_length);
            (0..count).for_each(|_| window.remove_message(600, false));
            window.adjust_limit(*now, true);
        }
        count
    }

    #[test]
    fn window_shrinks_for_a_reader_whose_messages_outlast_their_lease() {
        let (mut window, mut now) = (Window::new(), 0);
        run_reader(&mut window, &mut now, 10_000_000, usize::MAX);
        for _ in 0..20 {
            while !window.is_full() {
                window.add_message(600);
            }
            window.remove_message(600, false);
            window.adjust_limit(now, true);
            now += 500_000_000;
            (0..window.get_message_count()).for_each(|_| window.remove_message(600, true));
            window.adjust_limit(now, true);
        }
        assert_eq!(window.get_sender_limit(), MIN_SENDER_LIMIT);
    }

    /// The receivers are fast, and each message takes four times the target to reach them.
    #[test]
    fn window_grows_for_starved_receivers_that_never_empty_it() {
        let (mut window, mut now) = (Window::new(), 0);
        for _ in 0..100 {
            while !window.is_full() {
                window.add_message(600);
            }
            now += 2 * TARGET_NS;
            (0..window.get_message_count() / 2).for_each(|_| window.remove_message(600, false));
            let previous_limit = window.get_sender_limit();
            window.has_starved_receiver = true;
            window.adjust_limit(now, true);
            // No second growth precedes the dequeues of the messages that the first has found.
            window.has_starved_receiver = true;
            window.adjust_limit(now, true);
            assert!(window.get_sender_limit() <= 2 * previous_limit);
        }
        assert_eq!(window.get_sender_limit(), MAX_SENDER_LIMIT);
    }

    #[test]
    fn window_grows_for_a_periodic_reader_and_shrinks_for_a_slow_one() {
        let (mut window, mut now) = (Window::new(), 0);
        assert_eq!(
            run_reader(&mut window, &mut now, 10_000_000, usize::MAX),
            2 * MAX_SENDER_LIMIT
        );
        run_reader(&mut window, &mut now, 1_000_000, 50);
        assert!((13..=26).contains(&window.get_sender_limit()));
        run_reader(&mut window, &mut now, 1_000_000, 1);
        assert_eq!(window.get_sender_limit(), MIN_SENDER_LIMIT);
    }
}
