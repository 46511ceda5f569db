//! The boundaries of a body's gRPC messages.

use std::collections::VecDeque;

use bytes::Bytes;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The compression flag and the length that precede each message.
const PREFIX_BYTES: usize = 5;

/// Follows the length prefixes, however the bytes are split.
#[derive(Default)]
pub struct MessageScanner {
    /// How much of the current message's prefix has been read.
    prefix_bytes: usize,
    /// Its last four bytes so far, and after the prefix the message's remaining length.
    length: u32,
}

impl MessageScanner {
    /// Returns the offset in `data` after the last message that ends there.
    pub fn scan_data(&mut self, data: &[u8]) -> Option<usize> {
        let (mut offset, mut boundary) = (0, None);
        while offset < data.len() {
            if self.prefix_bytes < PREFIX_BYTES {
                self.length = self.length << 8 | u32::from(data[offset]);
                (self.prefix_bytes, offset) = (self.prefix_bytes + 1, offset + 1);
            } else {
                let count = (data.len() - offset).min(self.length as usize);
                (self.length, offset) = (self.length - count as u32, offset + count);
            }
            if (self.prefix_bytes, self.length) == (PREFIX_BYTES, 0) {
                (self.prefix_bytes, boundary) = (0, Some(offset));
            }
        }
        boundary
    }

    /// Returns the least number of bytes that can complete the current message, which is 0 between two messages.
    pub fn get_missing_bytes(&self) -> usize {
        match self.prefix_bytes {
            0 => 0,
            PREFIX_BYTES => self.length as usize,
            count => PREFIX_BYTES - count,
        }
    }
}

/// Holds back the start of a message until its end has arrived.
///
/// grpc-go and tonic report a response that ends within a message as `INTERNAL`, whatever its status. No reset can
/// stand for `UNAVAILABLE` either, except `REFUSED_STREAM`, after which clients repeat the RPC.
pub struct MessageBuffer {
    scanner: MessageScanner,
    /// The bytes that all buffers may hold. A message that finds none passes as it arrives.
    budget: &'static Semaphore,
    frames: VecDeque<(Bytes, Option<SemaphorePermit<'static>>)>,
    /// The last this many frames are held back.
    held_count: usize,
    /// Whether the start of the current message has passed.
    is_passing: bool,
}

impl MessageBuffer {
    pub fn new(budget: &'static Semaphore) -> Self {
        Self {
            scanner: MessageScanner::default(),
            budget,
            frames: VecDeque::new(),
            held_count: 0,
            is_passing: false,
        }
    }

    pub fn push_data(&mut self, mut data: Bytes) {
        if let Some(boundary) = self.scanner.scan_data(&data) {
            self.frames.push_back((data.split_to(boundary), None));
            (self.held_count, self.is_passing) = (0, false);
        }
        if !data.is_empty() {
            let length = u32::try_from(data.len()).ok().filter(|_| !self.is_passing);
            let permit = length.and_then(|length| self.budget.try_acquire_many(length).ok());
            self.is_passing = permit.is_none();
            self.held_count = if self.is_passing {
                0
            } else {
                self.held_count + 1
            };
            self.frames.push_back((data, permit));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn pop_data(&mut self) -> Option<Bytes> {
        match self.frames.len() > self.held_count {
            true => self.frames.pop_front().map(|(data, _)| data),
            false => None,
        }
    }

    /// Ends the body. Only a failed RPC loses its incomplete message, so that a truncation never looks complete.
    pub fn finish(&mut self, has_failed: bool) {
        if has_failed {
            self.frames.truncate(self.frames.len() - self.held_count);
        }
        self.held_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BODY: &[u8] = b"\0\0\0\0\x03abc\x01\0\0\0\0\0\0\0\0\x02de";
    const BOUNDARIES: [usize; 4] = [0, 8, 13, 20];

    fn pass_body(
        budget: &'static Semaphore,
        body: &'static [u8],
        frame_length: usize,
        has_failed: bool,
    ) -> Vec<u8> {
        let (mut buffer, mut output) = (MessageBuffer::new(budget), Vec::new());
        for frame in body.chunks(frame_length) {
            buffer.push_data(frame.into());
            output.extend(std::iter::from_fn(|| buffer.pop_data()).flatten());
        }
        buffer.finish(has_failed);
        output.extend(std::iter::from_fn(|| buffer.pop_data()).flatten());
        output
    }

    #[test]
    fn only_a_failed_body_is_cut_to_whole_messages() {
        static BUDGET: Semaphore = Semaphore::const_new(100);
        for length in 0..=BODY.len() {
            let boundary = BOUNDARIES.into_iter().rfind(|&end| end <= length).unwrap();
            for frame_length in 1..=BODY.len() {
                let body = &BODY[..length];
                assert_eq!(
                    pass_body(&BUDGET, body, frame_length, true),
                    BODY[..boundary]
                );
                assert_eq!(pass_body(&BUDGET, body, frame_length, false), body);
            }
        }
        assert_eq!(BUDGET.available_permits(), 100);
    }

    #[test]
    fn message_above_the_budget_passes_and_the_next_is_held() {
        static BUDGET: Semaphore = Semaphore::const_new(5);
        assert_eq!(pass_body(&BUDGET, &BODY[..7], 1, true), BODY[..7]);
        assert_eq!(pass_body(&BUDGET, &BODY[..17], 1, true), BODY[..13]);
    }
}
