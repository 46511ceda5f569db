//! Binding, running and closing pollers.

use std::ffi::c_char;
use std::ptr::NonNull;
use std::task::Waker;
use std::time::Duration;

use tframe::{Config, Poller};

use crate::event::CurrentEvent;
use crate::status::*;

/// The `timeout_ns` of a wait without a limit.
pub const TFRAME_NO_TIMEOUT: u64 = u64::MAX;
/// Bytes that hold the result of `tframe_get_address`.
pub const TFRAME_ADDRESS_CAPACITY: usize = 64;

/// One engine of an endpoint. One thread at a time may use it.
pub struct TframePoller {
    pub(crate) poller: Poller,
    pub(crate) current: CurrentEvent,
}

/// Ends a poller's wait. Any threads may use it at once, also after the poller has been freed.
pub struct TframeWaker(Waker);

/// Binds `address`, which is `IP:PORT`, and writes one poller per engine to `pollers`.
///
/// `config_path` names a TOML file, or is NULL for the defaults. `*poller_count` is the capacity of `pollers`
/// before the call, and the number of pollers after a successful one.
///
/// # Safety
///
/// The strings must be NULL or end with NUL, and `pollers` must have room for `*poller_count` pointers.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tframe_bind(
    address: *const c_char,
    config_path: *const c_char,
    pollers: *mut *mut TframePoller,
    poller_count: Option<&mut usize>,
) -> TframeStatus {
    convert_result(|| {
        // SAFETY: See above.
        let (address, config_path) = unsafe {
            (
                read_text(address, "address")?,
                read_text(config_path, "config_path")?,
            )
        };
        let address = require_argument(address, "address")?;
        let output = require_argument(NonNull::new(pollers), "pollers")?;
        let poller_count = require_argument(poller_count, "poller_count")?;
        let config = (config_path.map_or_else(|| Ok(Config::default()), Config::load))
            .map_err(|error| record_error(TframeStatus::BindFailed, error))?;
        let pollers = Poller::bind(address, &config)
            .map_err(|error| record_error(TframeStatus::BindFailed, error))?;
        if pollers.len() > *poller_count {
            return Err(record_invalid_argument(format_args!(
                "poller_count is {poller_count}, and the configuration has {} engines",
                pollers.len()
            )));
        }
        *poller_count = pollers.len();
        for (index, poller) in pollers.into_iter().enumerate() {
            let current = CurrentEvent::new();
            let poller = Box::into_raw(TframePoller { poller, current }.into());
            // SAFETY: `index` is below the capacity.
            unsafe { output.add(index).write(poller) };
        }
        Ok(())
    })
}

/// Frees a poller, or does nothing for NULL. Unless `tframe_is_closed` is true, peers see that as a crash.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_free_poller(poller: Option<Box<TframePoller>>) {
    drop(poller);
}

/// Writes the endpoint's `IP:PORT` and a NUL to `buffer`.
///
/// # Safety
///
/// `buffer` must have `capacity` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tframe_get_address(
    poller: Option<&TframePoller>,
    buffer: *mut c_char,
    capacity: usize,
) -> TframeStatus {
    convert_result(|| {
        let address = require_argument(poller, "poller")?
            .poller
            .get_info()
            .address;
        let buffer = require_argument(NonNull::new(buffer), "buffer")?;
        let text = format!("{address}\0");
        if text.len() > capacity {
            return Err(record_invalid_argument(format_args!(
                "capacity is {capacity}, and the address needs {} bytes",
                text.len()
            )));
        }
        // SAFETY: The buffer has that many bytes, and is not part of `text`.
        unsafe { (text.as_ptr()).copy_to_nonoverlapping(buffer.as_ptr().cast(), text.len()) };
        Ok(())
    })
}

/// Transmits what is queued, reads input and runs timers until there may be new events, the poller's waker is
/// used or `timeout_ns` has passed. Returns false in the last case. With 0 it does not block. Take all events first.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_wait(poller: Option<&mut TframePoller>, timeout_ns: u64) -> bool {
    poller.is_some_and(|TframePoller { poller, .. }| match timeout_ns {
        0 => poller.poll(),
        TFRAME_NO_TIMEOUT => poller.wait(None),
        _ => poller.wait(Some(Duration::from_nanos(timeout_ns))),
    })
}

/// Transmits the queued sends, replies and receipts now, instead of at the next `tframe_wait`.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_flush(poller: Option<&mut TframePoller>) {
    if let Some(TframePoller { poller, .. }) = poller {
        poller.flush();
    }
}

/// Starts to drain. Call it on every poller of the endpoint, and keep waiting and replying until
/// `tframe_is_closed`. What is unresolved after `timeout_ns` fails.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_shut_down(poller: Option<&mut TframePoller>, timeout_ns: u64) {
    if let Some(TframePoller { poller, .. }) = poller {
        poller.shut_down(Duration::from_nanos(timeout_ns));
    }
}

/// Returns whether the endpoint has shut down or is superseded, and every event has been returned.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_is_closed(poller: Option<&TframePoller>) -> bool {
    poller.is_none_or(|poller| poller.poller.is_closed())
}

/// Returns a waker for `poller`, or NULL if that is NULL. Free it with `tframe_free_waker`.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_create_waker(poller: Option<&TframePoller>) -> Option<Box<TframeWaker>> {
    Some(TframeWaker(poller?.poller.get_waker()).into())
}

/// Ends the current or the next `tframe_wait` of the waker's poller.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_wake(waker: Option<&TframeWaker>) {
    if let Some(TframeWaker(waker)) = waker {
        waker.wake_by_ref();
    }
}

/// Frees a waker, or does nothing for NULL.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_free_waker(waker: Option<Box<TframeWaker>>) {
    drop(waker);
}
