//! The receipts of replies for an application in another process.
//!
//! Such an application fails a call by itself, at its timeout or when it has lost the engine. So a reply is
//! confirmed only once all of it is in the shared memory, and only if its call ends after the application's
//! cutoff. See `journal/attached-reply-receipts.md`.

use std::collections::VecDeque;

use tframe_proto::{Engine, MessageId, Nanos, SHORT_MESSAGE_BYTES};

use super::Progress;

/// The capacity that a list keeps after a burst.
const MAX_IDLE_CAPACITY: usize = 1024;

/// The reported replies without a receipt, in order, each with the progress that publishes it.
#[derive(Default)]
pub(crate) struct ReplyReceipts {
    /// These do not wait for the long ones.
    short_replies: VecDeque<(MessageId, Progress)>,
    long_replies: VecDeque<(MessageId, Progress)>,
}

impl ReplyReceipts {
    /// Adds a reply of `length` bytes whose record is the last of `pushed`.
    #[inline]
    pub(super) fn add_reply(&mut self, id: MessageId, length: usize, mut pushed: Progress) {
        if length > SHORT_MESSAGE_BYTES {
            return self.long_replies.push_back((id, pushed));
        }
        pushed.buffer_count = 0;
        self.short_replies.push_back((id, pushed));
    }

    /// Confirms the replies within `published` whose call has a deadline after `cutoff`.
    ///
    /// The application may or may not read one of the others, so those get no refusal either.
    #[inline]
    pub(crate) fn confirm_replies(
        &mut self,
        now: Nanos,
        engine: &mut Engine,
        published: Progress,
        cutoff: Nanos,
    ) {
        for replies in [&mut self.short_replies, &mut self.long_replies] {
            while let Some((id, _)) = replies.pop_front_if(|(_, end)| published.covers(*end)) {
                if id.get_call_deadline() > cutoff {
                    engine.confirm_reply(now, id);
                }
                if replies.is_empty() {
                    replies.shrink_to(MAX_IDLE_CAPACITY);
                }
            }
        }
    }
}
