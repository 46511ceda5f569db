//! Tells the engines which calls the application is waiting for, while its unread replies take much memory.
//!
//! An application that awaits its calls in order reads none of those replies before the awaited one.
//!
//! A future that has been polled may never be polled again, and its reply then stays unread in the margin. If that
//! fills and nothing is read, the pending calls are woken, and those that are polled again get the next await level.
//! Their tasks keep the second level for one call at a time.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::task::Waker;

use parking_lot::MutexGuard;
use rustc_hash::FxHashMap;
use tframe_io::queue::Urgency;
use tframe_proto::{
    AWAIT_REPEAT_NS, Limits, MAX_AWAIT_LEVEL, Nanos, compute_margin, is_budgeted_reply,
};

use super::{Channel, State};
use crate::endpoint::shared::{Notifications, Shared};
use crate::endpoint::slots::{Progress, Slots};
use crate::interface::Command;
use crate::read_clock;

/// While this bit of [`UnreadReplies::state`] is set, the calls whose futures wait are reported.
const SCARCE_BIT: usize = 1 << (usize::BITS - 1);
/// How long no reply must be read before the pending calls are woken, and again before their level is raised.
const CHECK_INTERVAL_NS: Nanos = 2_000_000;

/// The only level that a task keeps. The calls that inherit it may stay unread, so the higher margins must remain
/// for calls that are polled again.
const TASK_LEVEL: u8 = 2;

/// Beyond this many entries, [`RaisedTasks`] starts again.
const MAX_RAISED_TASKS: usize = 4096;

/// The long replies in the slots of all channels.
pub(in crate::endpoint) struct UnreadReplies {
    /// Their bytes and [`SCARCE_BIT`]. As one word, no channel can clear the bit because of an earlier count.
    state: AtomicUsize,
    /// How many have been read while that bit was set.
    read_count: AtomicU64,
    /// When [`AwaitReporter::report_calls`] is due.
    check_at: AtomicU64,
}

impl Default for UnreadReplies {
    fn default() -> Self {
        Self {
            state: AtomicUsize::new(0),
            read_count: AtomicU64::new(0),
            check_at: AtomicU64::new(Nanos::MAX),
        }
    }
}

/// Returns the unread bytes above which memory is scarce. It stays so down to half of that.
fn compute_threshold(limits: &Limits) -> usize {
    (limits.receive_long_bytes / 2).saturating_sub(limits.max_message_bytes)
}

impl UnreadReplies {
    #[inline(always)]
    pub(super) fn is_memory_scarce(&self) -> bool {
        self.state.load(Relaxed) & SCARCE_BIT != 0
    }

    /// Returns the lowest await level whose margin the unread replies have not filled, or the highest.
    fn find_open_level(&self, limits: &Limits) -> u8 {
        let byte_count = self.state.load(SeqCst) & !SCARCE_BIT;
        let excess_bytes = byte_count.saturating_sub(limits.receive_long_bytes);
        (1..MAX_AWAIT_LEVEL)
            .find(|&level| excess_bytes < compute_margin(level, limits.max_message_bytes))
            .unwrap_or(MAX_AWAIT_LEVEL)
    }

    /// Returns whether [`Notifications::schedule_await_check`] must follow.
    #[inline(always)]
    pub(super) fn add_reply(&self, length: usize, limits: &Limits) -> bool {
        is_budgeted_reply(length)
            && self.state.fetch_add(length, SeqCst) + length > compute_threshold(limits)
            && (self.state.fetch_or(SCARCE_BIT, SeqCst) & SCARCE_BIT == 0
                || self.find_open_level(limits) > 1)
    }

    #[inline(always)]
    pub(super) fn remove_reply(&self, length: usize, limits: &Limits) {
        if is_budgeted_reply(length) {
            let result = self.state.fetch_update(Relaxed, Relaxed, |state| {
                let byte_count = (state - length) & !SCARCE_BIT;
                Some(match byte_count <= compute_threshold(limits) / 2 {
                    true => byte_count,
                    false => state - length,
                })
            });
            if result.is_ok_and(|state| state & SCARCE_BIT != 0) {
                self.read_count.fetch_add(1, Relaxed);
            }
        }
    }

    pub(in crate::endpoint) fn get_check_time(&self) -> Nanos {
        self.check_at.load(Relaxed)
    }
}

impl Notifications {
    /// Makes the thread of engine 0 run its [`AwaitReporter`] soon.
    #[cold]
    pub(super) fn schedule_await_check(&self) {
        let time = read_clock() + CHECK_INTERVAL_NS;
        if time < self.unread_replies.check_at.fetch_min(time, SeqCst)
            && let Some(channel) = self.list_primary_channels().next()
        {
            channel.wake_worker();
        }
    }
}

struct RaisedTask {
    /// Its last call with [`TASK_LEVEL`].
    last_tag: u64,
    /// Whether it has polled another call while that one was unread.
    may_leave_calls: bool,
}

/// The tasks that keep [`TASK_LEVEL`], by the address of their waker.
#[derive(Default)]
pub(super) struct RaisedTasks(FxHashMap<usize, RaisedTask>);

impl RaisedTasks {
    fn insert_task(&mut self, waker: &Waker, tag: u64) {
        if self.0.len() == MAX_RAISED_TASKS {
            self.0.clear();
        }
        let task = RaisedTask {
            last_tag: tag,
            may_leave_calls: false,
        };
        self.0.entry(waker.data().addr()).or_insert(task).last_tag = tag;
    }

    /// Returns the level for the call with `tag` that `waker` polls, and whether to wake it for a second poll.
    ///
    /// A task passes its level on only after it has read its last call, so a set of calls that it polls once cannot
    /// fill that margin. One that may leave calls unread must also poll the next call twice.
    fn select_level(&mut self, waker: &Waker, tag: u64, slots: &mut Slots) -> (u8, bool) {
        let Some(task) = self.0.get_mut(&waker.data().addr()) else {
            return (1, false);
        };
        if slots.get_mut(task.last_tag).is_some() {
            task.may_leave_calls |= tag != task.last_tag;
            return (1, false);
        }
        let is_first_poll =
            (slots.get_mut(tag)).is_some_and(|slot| matches!(slot.state, Progress::Pending(_, 0)));
        if task.may_leave_calls && is_first_poll {
            return (1, true);
        }
        task.last_tag = tag;
        (TASK_LEVEL, false)
    }
}

/// The periodic part of the reports.
#[derive(Default)]
pub(in crate::endpoint) struct AwaitReporter {
    /// The read count and the open level at the last check.
    progress: (u64, u8),
    /// How many checks in a row have found those unchanged.
    stall_count: u8,
    repeat_at: Nanos,
}

impl AwaitReporter {
    pub(in crate::endpoint) fn report_calls(&mut self, now: Nanos, shared: &Shared) {
        let unread = &shared.notifications.unread_replies;
        unread.check_at.store(Nanos::MAX, SeqCst);
        let open_level = unread.find_open_level(&shared.channels[0].get_limits());
        if !unread.is_memory_scarce() {
            for channel in shared.list_channels() {
                channel.state.lock().raised_tasks = RaisedTasks::default();
            }
            return;
        }
        let progress = (unread.read_count.load(Relaxed), open_level);
        self.stall_count = match std::mem::replace(&mut self.progress, progress) == progress {
            true => self.stall_count.saturating_add(1),
            false => 0,
        };
        let is_repeated = now >= self.repeat_at;
        if is_repeated {
            self.repeat_at = now + AWAIT_REPEAT_NS;
        }
        let (level, wake_level) = match self.stall_count {
            0 => (1, 0),
            1 => (1, open_level),
            _ => (open_level, 0),
        };
        for channel in shared.list_channels() {
            channel.report_waiting_calls(level, wake_level, is_repeated);
        }
        let check_at = match open_level > 1 && self.stall_count < 2 {
            true => read_clock() + CHECK_INTERVAL_NS,
            false => self.repeat_at,
        };
        unread.check_at.fetch_min(check_at, SeqCst);
    }
}

impl Channel {
    /// Follows a poll of the pending send with `tag` while memory is scarce.
    #[cold]
    pub(super) fn report_polled_call(
        &self,
        mut state: MutexGuard<'_, State>,
        tag: u64,
        waker: &Waker,
    ) {
        let open_level = (self.notifications.unread_replies).find_open_level(&state.limits);
        let State {
            slots,
            raised_tasks,
            ..
        } = &mut *state;
        let (level, must_wake) = raised_tasks.select_level(waker, tag, slots);
        match slots.mark_awaited(tag, level) {
            Some(command) => self.push_and_unlock(state, command),
            None => drop(state),
        }
        if must_wake {
            waker.wake_by_ref();
        }
        if open_level > level {
            self.notifications.schedule_await_check();
        }
    }

    /// Raises the calls whose futures wait to `min_level`, and reports them if that is new or `is_repeated`. Those
    /// that stay below `wake_level` are woken, and do not count as waiting until they are polled again.
    fn report_waiting_calls(&self, min_level: u8, wake_level: u8, is_repeated: bool) {
        let mut wakers = Vec::new();
        let mut state = self.state.lock();
        let State {
            slots,
            commands,
            raised_tasks,
            ..
        } = &mut *state;
        for slot in slots.iter_mut() {
            if let Progress::Pending(waker @ Some(_), level) = &mut slot.state {
                if let Some(waker) = waker
                    .as_ref()
                    .filter(|_| min_level == TASK_LEVEL && *level < min_level)
                {
                    raised_tasks.insert_task(waker, slot.tag);
                }
                if *level < min_level || is_repeated {
                    *level = min_level.max(*level);
                    commands.push(Command::AwaitReply(slot.target.clone(), slot.tag, *level));
                }
                wakers.extend(waker.take_if(|_| *level < wake_level));
            }
        }
        self.flush_and_unlock(state, Urgency::Immediate);
        wakers.into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::interface::{Operation, Target};
    use crate::sends::Charge;

    #[test]
    fn task_that_has_left_a_call_unread_keeps_its_level_for_those_that_it_polls_twice() {
        let (mut slots, mut tasks) = (Slots::new(&Limits::default()), RaisedTasks::default());
        let [first, left, raised, unread, awaited] = [(); 5].map(|()| {
            let (target, charge) = (Target::Name("".into()), Charge::new(Operation::Call, 0));
            slots.insert(target, charge, Progress::Pending(None, 0))
        });
        let waker = Waker::noop();
        let poll_call = |tasks: &mut RaisedTasks, slots: &mut Slots, tag| {
            let result = tasks.select_level(waker, tag, slots);
            slots.mark_awaited(tag, result.0);
            result
        };
        tasks.insert_task(waker, first);
        slots.remove(first);
        assert_eq!(poll_call(&mut tasks, &mut slots, left), (TASK_LEVEL, false));
        assert_eq!(poll_call(&mut tasks, &mut slots, raised), (1, false));
        tasks.insert_task(waker, raised);
        slots.remove(raised);
        let results = [unread, awaited, awaited].map(|tag| poll_call(&mut tasks, &mut slots, tag));
        assert_eq!(results, [(1, true), (1, true), (TASK_LEVEL, false)]);
    }
}
