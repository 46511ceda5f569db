//! Which of a host's cores sends each scheduled message.
//!
//! Every core reads the whole schedule and sends its share. When a peer moves, the core that sends
//! to it transfers that duty, with its position in the schedule, to the new owner. Each message then
//! has exactly one sender, however far the cores are apart, and no core waits for another.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};

use crossbeam_utils::CachePadded;

use crate::workload::{Arrival, Schedule, mix_bits};

/// A peer with several subflows has several owners, which the transport names in turn. So its
/// messages form this many classes, which divide equally among up to four.
const CLASS_COUNT: u64 = 12;

/// A bit for each class of a peer's messages.
type Classes = u16;

fn get_class(arrival: &Arrival) -> Classes {
    // A plain remainder would correlate with the arrivals after which the owner is checked.
    1 << (mix_bits(arrival.index) % CLASS_COUNT)
}

/// The duty to send some classes of the messages to `peer`, from the start of `rest`.
struct Transfer {
    peer: u32,
    classes: Classes,
    rest: Schedule,
}

/// A change of a core's duty that starts later in the schedule.
struct Change {
    position: u64,
    peer: u32,
    /// The core gains those of them that it lacks, and loses the others.
    classes: Classes,
}

struct Inbox {
    sender: Sender<Transfer>,
    /// Reading it is cheaper than polling the channel.
    length: CachePadded<AtomicUsize>,
}

struct Ownership {
    /// The classes that this core sends, by peer.
    classes: Vec<Classes>,
    inboxes: Arc<[Inbox]>,
    receiver: Receiver<Transfer>,
    /// By ascending position.
    changes: VecDeque<Change>,
    /// Messages that this core had passed when it received their transfer.
    missed: VecDeque<Arrival>,
}

enum Division {
    Rotation,
    Random,
    Owner(Ownership),
}

/// One core's share of its host's schedule.
pub(super) struct ScheduleShare {
    schedule: Schedule,
    core: usize,
    core_count: usize,
    division: Division,
}

impl ScheduleShare {
    pub fn divide_in_rotation(schedule: &Schedule, core_count: usize) -> Vec<Self> {
        Self::create_all(schedule, (0..core_count).map(|_| Division::Rotation))
    }

    pub fn divide_randomly(schedule: &Schedule, core_count: usize) -> Vec<Self> {
        Self::create_all(schedule, (0..core_count).map(|_| Division::Random))
    }

    /// Each peer starts at the core of its index modulo `core_count`. See [`Self::follow_owner`].
    pub fn divide_by_owner(schedule: &Schedule, core_count: usize, host_count: u32) -> Vec<Self> {
        let create_inbox = |_| {
            let (sender, receiver) = mpsc::channel();
            let length = CachePadded::default();
            (Inbox { sender, length }, receiver)
        };
        let (inboxes, receivers): (Vec<_>, Vec<_>) = (0..core_count).map(create_inbox).unzip();
        let inboxes: Arc<[Inbox]> = inboxes.into();
        let create_division = |(core, receiver)| {
            let get_classes = |peer| match peer % core_count == core {
                true => (1 << CLASS_COUNT) - 1,
                false => 0,
            };
            let classes = Vec::from_iter((0..host_count as usize).map(get_classes));
            Division::Owner(Ownership {
                classes,
                inboxes: inboxes.clone(),
                receiver,
                changes: VecDeque::new(),
                missed: VecDeque::new(),
            })
        };
        Self::create_all(
            schedule,
            receivers.into_iter().enumerate().map(create_division),
        )
    }

    fn create_all(
        schedule: &Schedule,
        divisions: impl ExactSizeIterator<Item = Division>,
    ) -> Vec<Self> {
        let core_count = divisions.len();
        let create_share = |(core, division)| Self {
            schedule: schedule.clone(),
            core,
            core_count,
            division,
        };
        divisions.enumerate().map(create_share).collect()
    }

    /// Returns a time before which no message is due, or `None` if no message is left.
    pub fn get_next_time(&self) -> Option<u64> {
        match &self.division {
            Division::Owner(ownership) if !ownership.missed.is_empty() => Some(0),
            _ => self.schedule.get_next_time(),
        }
    }

    /// Returns this core's next message, if it is scheduled at or before `now_ns`.
    #[inline]
    pub fn pop_due(&mut self, now_ns: u64) -> Option<Arrival> {
        if let Division::Owner(ownership) = &mut self.division
            && let Some(arrival) = ownership.missed.pop_front()
        {
            return Some(arrival);
        }
        let (core, core_count) = (self.core as u64, self.core_count as u64);
        (self.schedule).pop_selected(now_ns, |arrival| match &mut self.division {
            Division::Rotation => arrival.index % core_count == core,
            Division::Random => mix_bits(arrival.index) % core_count == core,
            Division::Owner(ownership) => ownership.contains(arrival),
        })
    }

    /// Takes over what other cores have transferred to this one.
    #[inline]
    pub fn take_transfers(&mut self) {
        let Division::Owner(ownership) = &mut self.division else {
            return;
        };
        let length = &ownership.inboxes[self.core].length;
        if length.load(Ordering::Relaxed) > 0 {
            for _ in 0..length.swap(0, Ordering::Acquire) {
                let transfer = ownership
                    .receiver
                    .recv()
                    .expect("each core holds all senders");
                ownership.add_transfer(transfer, self.schedule.get_position());
            }
        }
    }

    /// Transfers those of this core's messages to `peer` for which `get_owner` names another core.
    /// It keeps those that are scheduled before `start_ns`.
    pub fn follow_owner(
        &mut self,
        peer: u32,
        start_ns: u64,
        mut get_owner: impl FnMut() -> Option<usize>,
    ) {
        let Division::Owner(ownership) = &mut self.division else {
            return;
        };
        // A duty can be transferred once it has started, and only once.
        let changing_classes = (ownership.changes.iter())
            .filter(|change| change.peer == peer)
            .fold(0, |classes, change| classes | change.classes);
        let own_classes = ownership.classes[peer as usize] & !changing_classes;
        if own_classes == 0 {
            return;
        }
        // Sorting gives each class the same owner on every core, wherever the turns begin.
        let mut owners = [(); CLASS_COUNT as usize].map(|()| get_owner().unwrap_or(self.core));
        owners.sort_unstable();
        let mut first_class = 0;
        for run in owners.chunk_by(|first, second| first == second) {
            let classes = own_classes & (((1 << run.len()) - 1) << first_class);
            first_class += run.len();
            if classes != 0 && run[0] != self.core {
                let mut rest = self.schedule.clone();
                rest.skip_until(start_ns);
                ownership.add_change(
                    Change {
                        position: rest.get_position(),
                        peer,
                        classes,
                    },
                    self.schedule.get_position(),
                );
                let inbox = &ownership.inboxes[run[0]];
                // This fails only if that core has ended.
                let _ = inbox.sender.send(Transfer {
                    peer,
                    classes,
                    rest,
                });
                inbox.length.fetch_add(1, Ordering::Release);
            }
        }
    }
}

impl Ownership {
    #[inline]
    fn contains(&mut self, arrival: &Arrival) -> bool {
        while let Some(change) = self
            .changes
            .pop_front_if(|change| change.position <= arrival.index)
        {
            self.classes[change.peer as usize] ^= change.classes;
        }
        let classes = self.classes[arrival.destination as usize];
        classes != 0 && classes & get_class(arrival) != 0
    }

    /// `position` is that of this core's schedule.
    fn add_change(&mut self, change: Change, position: u64) {
        if change.position <= position {
            self.classes[change.peer as usize] ^= change.classes;
        } else {
            let index = (self.changes).partition_point(|other| other.position <= change.position);
            self.changes.insert(index, change);
        }
    }

    /// `position` is that of this core's schedule.
    fn add_transfer(&mut self, transfer: Transfer, position: u64) {
        let Transfer {
            peer,
            classes,
            rest,
        } = transfer;
        self.add_change(
            Change {
                position: rest.get_position(),
                peer,
                classes,
            },
            position,
        );
        self.missed.extend(
            rest.take_while(|arrival| arrival.index < position)
                .filter(|arrival| arrival.destination == peer && get_class(arrival) & classes != 0),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::RunOptions;

    const CORE_COUNT: usize = 3;

    fn create_shares() -> (Vec<ScheduleShare>, Schedule) {
        let (workload, _) = RunOptions::default()
            .create_workload(25.0, 1, 20.0)
            .unwrap();
        let schedule = workload.create_schedule(0);
        (
            ScheduleShare::divide_by_owner(&schedule, CORE_COUNT, 4),
            schedule,
        )
    }

    #[test]
    fn each_message_has_one_sender_while_peers_move_and_cores_lag() {
        let (mut shares, schedule) = create_shares();
        let (mut random, mut times_ns, mut sent) =
            (fastrand::Rng::with_seed(1), [0; CORE_COUNT], Vec::new());
        while shares.iter().any(|share| share.get_next_time().is_some()) {
            let core = random.usize(..CORE_COUNT);
            times_ns[core] += random.u64(..50_000);
            for _ in 0..random.u32(..40) {
                let Some(arrival) = shares[core].pop_due(times_ns[core]) else {
                    break;
                };
                let start_ns = times_ns[core] * u64::from(random.bool());
                shares[core].follow_owner(arrival.destination, start_ns, || {
                    Some(random.usize(..CORE_COUNT))
                });
                sent.push(arrival);
            }
            shares.iter_mut().for_each(ScheduleShare::take_transfers);
        }
        sent.sort_by_key(|arrival| arrival.index);
        assert!(sent.len() > 10_000 && sent.into_iter().eq(schedule));
    }

    #[test]
    fn new_owner_sends_all_later_messages_of_a_moved_peer() {
        let (mut shares, schedule) = create_shares();
        shares[1].follow_owner(1, 0, || Some(2));
        shares[2].take_transfers();
        let is_expected = |arrival: &Arrival| [1, 2].contains(&arrival.destination);
        assert!(
            std::iter::from_fn(|| shares[2].pop_due(u64::MAX)).eq(schedule.filter(is_expected))
        );
        assert_eq!(shares[1].pop_due(u64::MAX), None);
    }

    #[test]
    fn late_core_keeps_only_its_backlog_of_a_moved_peer() {
        let schedule = create_shares().1.precompute();
        let mut shares = ScheduleShare::divide_by_owner(&schedule, CORE_COUNT, 4);
        shares[1].follow_owner(1, 5_000_000, || Some(2));
        shares[2].take_transfers();
        let is_kept = |arrival: &Arrival| arrival.destination == 1 && arrival.time_ns < 5_000_000;
        let is_moved =
            |arrival: &Arrival| [1, 2].contains(&arrival.destination) && !is_kept(arrival);
        assert!(
            std::iter::from_fn(|| shares[1].pop_due(u64::MAX)).eq(schedule.clone().filter(is_kept))
        );
        assert!(std::iter::from_fn(|| shares[2].pop_due(u64::MAX)).eq(schedule.filter(is_moved)));
    }

    #[test]
    fn owners_of_a_split_peer_share_its_messages_equally() {
        let (mut shares, _) = create_shares();
        let mut turns = (0..CORE_COUNT).cycle();
        for core in [1, 0, 2, 1] {
            turns.next();
            shares[core].follow_owner(1, 0, || turns.next());
            shares.iter_mut().for_each(ScheduleShare::take_transfers);
        }
        let count_messages = |share: &mut ScheduleShare| {
            let arrivals = std::iter::from_fn(|| share.pop_due(u64::MAX));
            arrivals.filter(|arrival| arrival.destination == 1).count()
        };
        let mut counts: Vec<_> = shares.iter_mut().map(count_messages).collect();
        counts.sort_unstable();
        assert!(
            counts[0] > 1000 && counts[2] < counts[0] * 6 / 5,
            "{counts:?}"
        );
    }
}
