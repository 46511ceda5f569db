//! A session: message numbers, deduplication, receipts, the lease and outcomes. It outlives the
//! paths that carry it.

mod announcements;
mod backlog;
mod budget;
mod catch_up;
mod drain;
mod failed_replies;
mod fair_queue;
mod inbox;
mod incoming;
mod lease;
mod long_message;
mod outbox;
mod outgoing;
mod query;
mod range_quota;
mod reassembly;
mod receive;
mod redirect;
mod repair;
mod reply_budget;
mod resync;
mod scheduling;
mod send;
mod send_gap;
mod send_usage;
mod shared_lease;
mod slots;
mod state;
mod steady;
mod tag_index;
mod transfers;

pub use backlog::{Backlog, Choice, QueueTimes, TransferTime};
pub use budget::{Charge, Purpose, ReceiveBudget, Reservation, SendBudget, Usage};
pub use drain::Phase;
pub use fair_queue::FairQueue;
pub use inbox::Arrival;
pub use incoming::{Announcement, WaitingSummary};
pub use outbox::BurstLimit;
pub use outgoing::{Cancellation, ConfirmationLog, Failure, Submission, Ticket};
pub use reassembly::Reassembly;
pub use reply_budget::{ReplyBudget, is_budgeted_reply};
pub use send_usage::SendUsage;
pub use shared_lease::{ClockSample, SharedLease};
pub use state::{Session, SessionSettings};
pub use transfers::TransferMark;
