//! Messages for an address that the session's connection does not hold.
//!
//! Another session has its own deduplication state, so a message may move there only with proof that
//! this session never delivers it. A `Missing` that can have crossed a resend is no such proof.

use std::ops::Range;

use bytes::Bytes;

use super::outgoing::Submission;
use super::state::Session;
use crate::Nanos;
use crate::collections::RecordStore;
use crate::event::Delivery;
use crate::wire::frame::Frame;

impl Session {
    /// Removes the messages for an address that the peer will never have: those in `missing` that
    /// were sent only on earlier paths, or for an empty range those that were never sent.
    pub fn take_addressed_messages(
        &mut self,
        missing: Range<u64>,
        records: &mut RecordStore,
    ) -> Vec<(Submission, Bytes)> {
        let mut numbers = Vec::new();
        let mut candidates = if missing.is_empty() {
            0..u64::MAX
        } else {
            missing.clone()
        };
        while let Some((number, message)) = self.outbox.find_first(candidates.clone()) {
            candidates.start = number + 1;
            let is_movable = match message.get_delivery(records) {
                Delivery::No => missing.is_empty(),
                Delivery::Unknown => message.is_carried_over && missing.contains(&number),
                Delivery::Yes => false,
            };
            if is_movable && message.submission.is_for_address {
                numbers.push(number);
                if let Some(path) = self.path.as_mut().filter(|_| message.is_announced) {
                    path.push_control(Frame::Cancel { number });
                }
            }
        }
        self.take_messages(numbers, records)
    }

    /// Delays `Drained` for the result of `take_addressed_messages`, which returns once the peer proves the address.
    pub fn await_redirected_messages(&mut self, now: Nanos, message_count: usize) {
        self.drain.add_redirected_messages(now, message_count);
    }

    /// Returns whether the session has waited for `submission`, and so takes it from before the peer's drain.
    #[inline]
    pub fn take_redirected_message(&mut self, submission: &Submission) -> bool {
        submission.is_rerouted && submission.is_for_address && self.drain.take_redirected_message()
    }
}

#[cfg(test)]
mod tests {
    use super::super::outgoing::{Body, Ticket};
    use super::super::state::SessionSettings;
    use super::*;
    use crate::StreamId;
    use crate::event::Payload;
    use crate::path::{Carrier, FlowKey, Path, Stream};
    use crate::wire::frame::Role;

    const ALL_NUMBERS: Range<u64> = 0..10;

    fn replace_path(session: &mut Session, records: &mut RecordStore) {
        let key = FlowKey::new(([192, 0, 2, 1], 7000).into(), 7000);
        let path = Path::new(0, Carrier::Stream(Stream::new(StreamId(0), key)), true, 0);
        session.attach_path(0, path, 0, 0, records);
    }

    fn mark_sent(session: &Session, records: &mut RecordStore) {
        for (_, message) in session.outbox.iter() {
            if let Body::Inline { record, .. } = message.body {
                (records[record].first_sent_at, records[record].is_open) = (Some(0), false);
            }
        }
    }

    /// Returns a session on its second path, which has sent one message on its first.
    fn create_session() -> (Session, RecordStore) {
        let mut records = RecordStore::default();
        let mut session = Session::new(SessionSettings {
            unscheduled_bytes: 0,
            age_priority: 0,
        });
        replace_path(&mut session, &mut records);
        let submission = Submission {
            ticket: Ticket {
                tag: 1,
                serial: 1,
                engine: 0,
                charge: None,
            },
            role: Role::OneWay { deadline_us: 1000 },
            session: 0,
            is_for_address: true,
            is_continuation: false,
            accepted_at: 0,
            await_level: 0,
            is_rerouted: false,
            deadline: 1_000_000,
            call_deadline_us: 0,
            is_fail_fast: false,
            is_refusable: false,
        };
        session.submit(
            0,
            submission,
            Payload::Shared(&Bytes::from("data")),
            &mut records,
        );
        mark_sent(&session, &mut records);
        replace_path(&mut session, &mut records);
        (session, records)
    }

    #[test]
    fn message_of_an_earlier_path_moves_once_it_is_reported_missing() {
        let (mut session, mut records) = create_session();
        assert!(
            session
                .take_addressed_messages(0..0, &mut records)
                .is_empty()
        );
        assert_eq!(
            session
                .take_addressed_messages(ALL_NUMBERS, &mut records)
                .len(),
            1
        );
    }

    #[test]
    fn report_that_crosses_a_resend_moves_nothing() {
        let (mut session, mut records) = create_session();
        assert_eq!(session.handle_missing(0, ALL_NUMBERS, &mut records), 1);
        mark_sent(&session, &mut records);
        assert!(
            session
                .take_addressed_messages(ALL_NUMBERS, &mut records)
                .is_empty()
        );

        assert_eq!(session.handle_missing(0, ALL_NUMBERS, &mut records), 1);
        assert!(
            session
                .take_addressed_messages(0..0, &mut records)
                .is_empty()
        );

        replace_path(&mut session, &mut records);
        assert!(
            session
                .outbox
                .iter()
                .all(|(_, message)| message.get_sent_time(&records).is_some()),
            "the queued resend must wait for this path's answer"
        );
        assert_eq!(
            session
                .take_addressed_messages(ALL_NUMBERS, &mut records)
                .len(),
            1
        );
    }
}
