//! Lets the thread or the tokio runtime that waits for an engine run it. See `journal/direct-endpoint.md`.
//!
//! The engine's own thread lends it, checks that the borrower keeps up, and otherwise recalls it.
//! Between turns the engine is under its channel's lock, so a send is written straight into it. During
//! a turn the lock is free, and other threads queue their commands as they do for the engine's thread.

mod borrowed;
mod loan;
mod policy;
mod runtime;

pub(super) use self::borrowed::BorrowedRunner;
pub(super) use self::loan::{Borrower, Loan, Work, is_in_turn};
pub(super) use self::policy::LendingSchedule;
pub(super) use self::runtime::{DriverTasks, spawn_driver};
