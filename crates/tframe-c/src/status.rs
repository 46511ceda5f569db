//! Results and error texts.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char};
use std::fmt::Display;

use tframe::{FailureReason, SendError};

/// The result of a function, or the reason of a failed send. Later versions may add values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum TframeStatus {
    /// Success.
    Ok = 0,
    /// A pointer is null, or a value is invalid.
    InvalidArgument = 1,
    /// The configuration cannot be loaded, or the address cannot be bound.
    BindFailed = 2,
    /// A queue is full. Retry after earlier sends have an outcome.
    Backpressure = 3,
    /// The message exceeds `max_message_bytes` of the sender or of the receiver.
    TooLarge = 4,
    /// The timeout has passed.
    Timeout = 5,
    /// No path to the peer can be opened.
    Unreachable = 6,
    /// The peer has restarted, or another endpoint answers at its address.
    PeerRestarted = 7,
    /// The send was cancelled, or the call that it replies to has ended.
    Cancelled = 8,
    /// This endpoint is shutting down.
    Closed = 9,
    /// The peer knows another process by this endpoint's name, or shares no protocol version with it.
    Rejected = 10,
    /// The request was delivered, and its reply failed or was refused.
    ReplyFailed = 11,
    /// This endpoint has stopped, because a later process has its name.
    Superseded = 12,
    /// One side has no certificate, or does not accept the other's.
    Unauthenticated = 13,
    /// A reason that has no value of its own in this version.
    Other = 14,
}

impl From<FailureReason> for TframeStatus {
    fn from(reason: FailureReason) -> Self {
        match reason {
            FailureReason::Backpressure => Self::Backpressure,
            FailureReason::TooLarge => Self::TooLarge,
            FailureReason::Timeout => Self::Timeout,
            FailureReason::Unreachable => Self::Unreachable,
            FailureReason::PeerRestarted => Self::PeerRestarted,
            FailureReason::Cancelled => Self::Cancelled,
            FailureReason::Closed => Self::Closed,
            FailureReason::Rejected | FailureReason::VersionMismatch { .. } => Self::Rejected,
            FailureReason::ReplyFailed => Self::ReplyFailed,
            FailureReason::Superseded => Self::Superseded,
            FailureReason::Unauthenticated => Self::Unauthenticated,
            _ => Self::Other,
        }
    }
}

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// Stores `description` for `tframe_get_last_error`, and returns `status`.
#[cold]
pub(crate) fn record_error(status: TframeStatus, description: impl Display) -> TframeStatus {
    let text = description.to_string().replace('\0', "\\0");
    // An `atexit` handler can run after the variable has been destroyed.
    _ = LAST_ERROR.try_with(|error| error.replace(CString::new(text).unwrap_or_default()));
    status
}

pub(crate) fn record_send_error(error: SendError) -> TframeStatus {
    record_error(error.get_reason().into(), error)
}

pub(crate) fn record_invalid_argument(description: impl Display) -> TframeStatus {
    record_error(TframeStatus::InvalidArgument, description)
}

/// Fails for the null pointer of the parameter `name`.
#[inline(always)]
pub(crate) fn require_argument<T>(argument: Option<T>, name: &str) -> Result<T, TframeStatus> {
    argument.ok_or_else(|| record_invalid_argument(format_args!("{name} is NULL")))
}

/// Returns the text of the parameter `name`, or `None` for a null pointer.
///
/// # Safety
///
/// `text` must be null, or a string that ends with NUL and outlives `'a`.
pub(crate) unsafe fn read_text<'a>(
    text: *const c_char,
    name: &str,
) -> Result<Option<&'a str>, TframeStatus> {
    // SAFETY: The caller's contract is that of `from_ptr`.
    let text = (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) });
    (text.map(CStr::to_str).transpose())
        .map_err(|_| record_invalid_argument(format_args!("{name} is not UTF-8")))
}

#[inline(always)]
pub(crate) fn convert_result(run: impl FnOnce() -> Result<(), TframeStatus>) -> TframeStatus {
    run().err().unwrap_or(TframeStatus::Ok)
}

/// Returns the description of the last error that a function has returned on this thread. It is valid
/// until the next error.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_get_last_error() -> *const c_char {
    (LAST_ERROR.try_with(|error| error.borrow().as_ptr())).unwrap_or(c"".as_ptr())
}
