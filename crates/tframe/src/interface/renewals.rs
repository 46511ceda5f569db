//! Lease renewals for messages that stay with the application.
//!
//! A long payload can take longer than a lease to reach another process. Copying it back for the
//! renewal would never end.

use tframe_proto::{Engine, MessageId, Nanos};

use super::{Completion, Notice, Sender};

/// Each pass checks them all. A further message is requeued instead.
const MAX_PENDING_COUNT: usize = 1024;

/// The messages that wait for their sender's echo, each with the end of its wait, in order.
#[derive(Default)]
pub(super) struct Renewals(Vec<(MessageId, Nanos)>);

impl Renewals {
    pub(super) fn get_deadline(&self) -> Nanos {
        self.0.first().map_or(Nanos::MAX, |&(_, deadline)| deadline)
    }

    #[cold]
    pub(super) fn request_renewal(
        &mut self,
        now: Nanos,
        engine: &mut Engine,
        id: MessageId,
        completions: &mut Sender<Completion>,
    ) {
        // A later echo would renew nothing, and the message keeps other senders out of the window.
        let deadline = if self.0.len() < MAX_PENDING_COUNT {
            now + engine.get_max_lease()
        } else {
            now
        };
        if !report_renewal(now, engine, (id, deadline), completions) {
            self.0.push((id, deadline));
        }
    }

    #[inline]
    pub(super) fn report_renewals(
        &mut self,
        now: Nanos,
        engine: &mut Engine,
        completions: &mut Sender<Completion>,
    ) {
        self.0
            .retain(|&entry| !report_renewal(now, engine, entry, completions));
    }
}

/// Returns false if the message must wait.
#[cold]
fn report_renewal(
    now: Nanos,
    engine: &mut Engine,
    (id, deadline): (MessageId, Nanos),
    completions: &mut Sender<Completion>,
) -> bool {
    let Some(valid_until) = engine
        .renew_validity(now, id)
        .or((now >= deadline).then_some(0))
    else {
        return false;
    };
    completions.push(Completion::Notice(Notice::Renewal(id, valid_until)));
    true
}
