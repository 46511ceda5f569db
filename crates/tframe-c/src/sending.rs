//! Sends, calls and replies. Each copies its payload.

use std::ffi::c_void;

use tframe::{Poller, SendOptions};

use crate::handles::*;
use crate::poller::TframePoller;
use crate::status::*;

/// Keeps the sum of a time and a timeout from overflowing.
const MAX_TIMEOUT_NS: u64 = 1 << 62;

#[inline(always)]
fn get_poller(poller: Option<&mut TframePoller>) -> Result<&mut Poller, TframeStatus> {
    Ok(&mut require_argument(poller, "poller")?.poller)
}

#[inline(always)]
fn create_options(tag: u64, timeout_ns: u64) -> SendOptions {
    SendOptions {
        tag,
        timeout_ns: timeout_ns.min(MAX_TIMEOUT_NS),
    }
}

/// # Safety
///
/// `data` must be null or have `length` bytes that outlive `'a`.
#[inline(always)]
unsafe fn read_payload<'a>(data: *const c_void, length: usize) -> Result<&'a [u8], TframeStatus> {
    match length {
        0 => Ok(&[]),
        _ if data.is_null() || length > isize::MAX as usize => Err(record_invalid_argument(
            format_args!("data is {data:?}, and length is {length}"),
        )),
        // SAFETY: See above.
        _ => Ok(unsafe { std::slice::from_raw_parts(data.cast(), length) }),
    }
}

/// Queues a one-way message. After `TFRAME_STATUS_OK`, `poller` reports exactly one `CONFIRMED` or `FAILED`
/// event with `tag`. After any other status, nothing was sent.
///
/// # Safety
///
/// `data` must have `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tframe_send(
    poller: Option<&mut TframePoller>,
    destination: Option<&TframeDestination>,
    data: *const c_void,
    length: usize,
    tag: u64,
    timeout_ns: u64,
) -> TframeStatus {
    convert_result(|| {
        // SAFETY: See above.
        let payload = unsafe { read_payload(data, length) }?;
        let options = create_options(tag, timeout_ns);
        (get_poller(poller)?.send(read_destination(destination)?, payload, options))
            .map_err(record_send_error)
    })
}

/// Like `tframe_send`, for a request. Its outcome is one `REPLY` or `FAILED` event. The timeout covers the reply.
///
/// # Safety
///
/// `data` must have `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tframe_call(
    poller: Option<&mut TframePoller>,
    destination: Option<&TframeDestination>,
    data: *const c_void,
    length: usize,
    tag: u64,
    timeout_ns: u64,
) -> TframeStatus {
    convert_result(|| {
        // SAFETY: See above.
        let payload = unsafe { read_payload(data, length) }?;
        let options = create_options(tag, timeout_ns);
        (get_poller(poller)?.call(read_destination(destination)?, payload, options))
            .map_err(record_send_error)
    })
}

/// Like `tframe_send`, for the reply to the request `message`. It has the deadline of its call.
///
/// # Safety
///
/// `data` must have `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tframe_reply(
    poller: Option<&mut TframePoller>,
    message: Option<&TframeMessageId>,
    data: *const c_void,
    length: usize,
    tag: u64,
) -> TframeStatus {
    convert_result(|| {
        // SAFETY: See above.
        let payload = unsafe { read_payload(data, length) }?;
        (get_poller(poller)?.reply(read_message_id(message)?, payload, create_options(tag, 0)))
            .map_err(record_send_error)
    })
}

/// Fails the call of the request `message`, which will get no reply. Otherwise its caller waits for its timeout.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_abandon_request(
    poller: Option<&mut TframePoller>,
    message: Option<&TframeMessageId>,
) -> TframeStatus {
    convert_result(|| {
        get_poller(poller)?.abandon_request(read_message_id(message)?);
        Ok(())
    })
}

/// Fails the open sends and calls of `poller` to `destination` that have `tag`, and tells the receiver.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_cancel(
    poller: Option<&mut TframePoller>,
    destination: Option<&TframeDestination>,
    tag: u64,
) -> TframeStatus {
    convert_result(|| {
        get_poller(poller)?.cancel(read_destination(destination)?, tag);
        Ok(())
    })
}

/// Sets whether later sends and calls fail as soon as their destination is known to be down, starting or
/// draining. By default they wait for it until their timeout.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_set_fail_fast(poller: Option<&mut TframePoller>, is_fail_fast: bool) {
    if let Some(TframePoller { poller, .. }) = poller {
        poller.set_fail_fast(is_fail_fast);
    }
}

/// Returns the index of the poller that owns `destination`, or -1 if none does. Any poller can send to any
/// peer, but the owner needs no hand-off.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_get_owner(
    poller: Option<&mut TframePoller>,
    destination: Option<&TframeDestination>,
) -> i32 {
    let find_owner = || {
        get_poller(poller)
            .ok()?
            .get_owner(read_destination(destination).ok()?)
    };
    find_owner().map_or(-1, |index| index as i32)
}
