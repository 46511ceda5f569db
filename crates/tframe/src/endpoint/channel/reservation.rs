//! Reserves a target's send capacity for the long message that has waited longest for it.
//!
//! Smaller messages would otherwise take each freed part. Short messages all take the same capacity, and
//! `recv` withholds a caller's requests until the longest reply fits, so neither needs a reservation.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rustc_hash::FxHashMap;
use tframe_proto::{Nanos, SendError};

use super::{Channel, State};
use crate::endpoint::slots::Slots;
use crate::interface::Target;
use crate::read_clock;
use crate::sends::Charge;

/// A reservation ends this long after its message fits, so that a future that is not polled blocks no others.
const RESERVATION_TIMEOUT_NS: Nanos = 100_000_000;

/// A long message that waits for capacity. Dropping it ends its reservation.
pub(in crate::endpoint) struct CapacityWaiter {
    channel: Arc<Channel>,
    target: Target,
    /// Lower for an earlier waiter of the channel.
    pub(in crate::endpoint) number: u64,
}

impl CapacityWaiter {
    /// Returns `None` if a message with `charge` needs no reservation.
    #[inline]
    pub(in crate::endpoint) fn new(
        channel: &Arc<Channel>,
        target: &Target,
        charge: Charge,
    ) -> Option<Self> {
        charge.is_long_send().then(|| Self {
            channel: channel.clone(),
            target: target.clone(),
            number: channel.waiter_count.fetch_add(1, Ordering::Relaxed),
        })
    }
}

impl Drop for CapacityWaiter {
    fn drop(&mut self) {
        let mut state = self.channel.state.lock();
        let reservations = &mut state.reservations.0;
        if (reservations.get(&self.target)).is_some_and(|entry| entry.waiter_number == self.number)
        {
            reservations.remove(&self.target);
            drop(state);
            self.channel.capacity.notify(usize::MAX);
        }
    }
}

struct Reservation {
    waiter_number: u64,
    charge: Charge,
    /// That of the channel's last send before the reservation.
    serial_number: u32,
    /// `Nanos::MAX` until the message fits.
    expires_at: Nanos,
}

#[derive(Default)]
pub(super) struct Reservations(FxHashMap<Target, Reservation>);

impl Reservations {
    /// Like [`Slots::check_capacity`], but the message must leave the capacity that an earlier waiter has
    /// reserved. If there is none, a refused waiter gets the reservation.
    pub(super) fn check_capacity(
        &mut self,
        slots: &mut Slots,
        target: &Target,
        charge: Charge,
        waiter_number: Option<u64>,
    ) -> Result<(), SendError> {
        let result = slots.check_capacity(target, charge);
        if let Some(reservation) = self.0.get(target)
            && waiter_number.is_none_or(|number| reservation.waiter_number < number)
        {
            result?;
            let reserved = (reservation.charge, reservation.serial_number);
            return (!slots.would_delay(target, charge, reserved))
                .then_some(())
                .ok_or(SendError::Backpressure);
        }
        if let (Err(SendError::Backpressure), Some(waiter_number)) = (result, waiter_number) {
            let previous =
                (self.0.get(target)).filter(|entry| entry.waiter_number == waiter_number);
            let reservation = Reservation {
                waiter_number,
                charge,
                serial_number: previous
                    .map_or(slots.get_serial_number(), |entry| entry.serial_number),
                expires_at: Nanos::MAX,
            };
            self.0.insert(target.clone(), reservation);
        }
        result
    }

    pub(super) fn shrink_to_fit(&mut self) {
        self.0.shrink_to_fit();
    }
}

impl Channel {
    /// Starts the timeout of each reservation whose message now fits. Returns whether the engine's thread
    /// must be woken for it.
    #[inline]
    pub(super) fn start_reservation_timeouts(&self, state: &mut State) -> bool {
        let mut must_wake = false;
        for (target, reservation) in &mut state.reservations.0 {
            if reservation.expires_at == Nanos::MAX
                && state.slots.check_capacity(target, reservation.charge)
                    != Err(SendError::Backpressure)
            {
                let expires_at = read_clock() + RESERVATION_TIMEOUT_NS;
                reservation.expires_at = expires_at;
                must_wake |= expires_at
                    < (self.reservation_deadline).fetch_min(expires_at, Ordering::AcqRel);
            }
        }
        must_wake
    }

    /// Returns when the engine's thread must call `remove_expired_reservations`.
    pub(in crate::endpoint) fn get_reservation_deadline(&self) -> Nanos {
        self.reservation_deadline.load(Ordering::Acquire)
    }

    pub(in crate::endpoint) fn remove_expired_reservations(&self, now: Nanos) {
        let mut state = self.state.lock();
        let reservations = &mut state.reservations.0;
        reservations.retain(|_, reservation| now < reservation.expires_at);
        let deadline = reservations.values().map(|entry| entry.expires_at).min();
        (self.reservation_deadline).store(deadline.unwrap_or(Nanos::MAX), Ordering::Release);
        drop(state);
        self.capacity.notify(usize::MAX);
    }
}
