//! Events as C reads them.

use std::ffi::c_char;
use std::ptr::null;

use tframe::{Delivery, Event, MessageKind, PeerEvent, PeerId, PeerIdentity};

use crate::handles::{TframeDestination, TframeMessageId};
use crate::poller::TframePoller;
use crate::status::TframeStatus;

/// What an event reports. Ignore the values that later versions add.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum TframeEventKind {
    /// A one-way message, with `data`, `message` and the peer.
    Message = 0,
    /// A request, with `data`, `message`, `deadline_ns` and the peer. Reply to it or abandon it.
    Request = 1,
    /// The successful outcome of the call with `tag`, with `data` and the peer.
    Reply = 2,
    /// The successful outcome of the send or reply with `tag`.
    Confirmed = 3,
    /// The failure of the send, call or reply with `tag`, with `reason` and `delivery`.
    Failed = 4,
    /// The caller of the request `message` has cancelled it, or is gone.
    Cancelled = 5,
    /// The peer has connected.
    PeerConnected = 6,
    /// A new process has replaced the peer.
    PeerRestarted = 7,
    /// The peer is draining or shutting down.
    PeerClosing = 8,
    /// The peer has exited, has been replaced, or has been silent for `silence_timeout_s`.
    PeerDisconnected = 9,
    /// The peer's messages have moved to kernel TCP.
    PeerFallback = 10,
    /// They have returned to framing.
    PeerRecovered = 11,
    /// The peer knows a later process of this endpoint's name. The endpoint has stopped; exit.
    Superseded = 12,
}

/// Whether a failed message reached the receiving application.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum TframeDelivery {
    /// It may have, or still may.
    Unknown = 0,
    /// It did not and never will, so sending it again is safe.
    No = 1,
    /// The request of a call did, but no reply arrived.
    Yes = 2,
}

/// An event. The fields that its kind does not name are zero. Later versions may append fields.
#[repr(C)]
pub struct TframeEvent {
    /// What it reports.
    pub kind: TframeEventKind,
    /// Why the send failed.
    pub reason: TframeStatus,
    /// Whether the failed message was delivered.
    pub delivery: TframeDelivery,
    /// The tag of the send.
    pub tag: u64,
    /// The payload.
    pub data: *const u8,
    /// Its length in bytes.
    pub length: usize,
    /// When the caller stops waiting, in nanoseconds on `CLOCK_BOOTTIME`.
    pub deadline_ns: u64,
    /// Identifies the message.
    pub message: TframeMessageId,
    /// The peer, as a destination for later messages.
    pub peer: TframeDestination,
    /// Changes at each start of the peer.
    pub peer_incarnation: u64,
    /// The peer's name, without a final NUL. It is text from the peer: escape it on output.
    pub peer_name: *const c_char,
    /// Its length in bytes.
    pub peer_name_length: usize,
    /// The identity that the peer's certificate proves, without a final NUL, or NULL without TLS.
    pub peer_principal: *const c_char,
    /// Its length in bytes.
    pub peer_principal_length: usize,
}

impl TframeEvent {
    #[inline(always)]
    fn new(kind: TframeEventKind, tag: u64) -> Self {
        Self {
            kind,
            reason: TframeStatus::Ok,
            delivery: TframeDelivery::Unknown,
            tag,
            data: null(),
            length: 0,
            deadline_ns: 0,
            message: TframeMessageId { opaque: [0; _] },
            peer: TframeDestination { opaque: [0; _] },
            peer_incarnation: 0,
            peer_name: null(),
            peer_name_length: 0,
            peer_principal: null(),
            peer_principal_length: 0,
        }
    }

    #[inline(always)]
    fn with_peer(self, peer: PeerId, identity: &PeerIdentity) -> Self {
        let principal = identity.principal.as_deref();
        Self {
            peer: peer.into(),
            peer_incarnation: identity.incarnation,
            peer_name: identity.name.as_ptr().cast(),
            peer_name_length: identity.name.len(),
            peer_principal: principal.map_or(null(), |text| text.as_ptr().cast()),
            peer_principal_length: principal.map_or(0, str::len),
            ..self
        }
    }
}

/// The result points into what `event` owns on the heap. Returns `None` for an event that has no kind in C.
#[inline(always)]
fn convert_event(event: &Event) -> Option<TframeEvent> {
    use TframeEventKind as Kind;
    Some(match event {
        Event::Message(message) => {
            let (kind, tag, deadline_ns) = match message.kind {
                MessageKind::OneWay => (Kind::Message, 0, 0),
                MessageKind::Request { deadline } => (Kind::Request, 0, deadline),
                MessageKind::Reply { tag } => (Kind::Reply, tag, 0),
            };
            TframeEvent {
                data: message.data.as_ptr(),
                length: message.data.len(),
                deadline_ns,
                message: message.id.into(),
                ..TframeEvent::new(kind, tag).with_peer(message.id.get_peer(), &message.from)
            }
        }
        Event::Confirmed { tag, .. } => TframeEvent::new(Kind::Confirmed, *tag),
        Event::Failed {
            tag,
            reason,
            delivery,
        } => TframeEvent {
            reason: (*reason).into(),
            delivery: match delivery {
                Delivery::No => TframeDelivery::No,
                Delivery::Unknown => TframeDelivery::Unknown,
                Delivery::Yes => TframeDelivery::Yes,
            },
            ..TframeEvent::new(Kind::Failed, *tag)
        },
        Event::Cancelled(request) => TframeEvent {
            message: (*request).into(),
            ..TframeEvent::new(Kind::Cancelled, 0)
        },
        Event::Peer {
            peer,
            identity,
            event,
        } => {
            let kind = match event {
                PeerEvent::Connected(_) => Kind::PeerConnected,
                PeerEvent::Restarted => Kind::PeerRestarted,
                PeerEvent::Closing => Kind::PeerClosing,
                PeerEvent::Disconnected => Kind::PeerDisconnected,
                PeerEvent::Fallback => Kind::PeerFallback,
                PeerEvent::Recovered => Kind::PeerRecovered,
                PeerEvent::Superseded => Kind::Superseded,
                _ => return None,
            };
            TframeEvent::new(kind, 0).with_peer(*peer, identity)
        }
        _ => return None,
    })
}

/// Returns the next event, or NULL if there is none. Returning a message confirms it to its sender.
///
/// The event and all that it points to are valid until the next call of this function or of
/// `tframe_free_poller` with `poller`. They may be passed to the functions that send.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_poll_event(poller: Option<&mut TframePoller>) -> *const TframeEvent {
    let Some(TframePoller { poller, current }) = poller else {
        return null();
    };
    while let Some(event) = poller.poll_event() {
        if let Some(converted) = convert_event(&event) {
            return current.replace_event(converted, event);
        }
    }
    current.clear_event();
    null()
}

/// The last event that C has got. It has an allocation of its own, because C holds pointers to it while
/// other functions borrow the poller exclusively.
pub(crate) struct CurrentEvent {
    converted: *mut TframeEvent,
    /// Owns the payload and the identity.
    source: Option<Event>,
}

impl CurrentEvent {
    pub(crate) fn new() -> Self {
        Self {
            converted: Box::into_raw(TframeEvent::new(TframeEventKind::Message, 0).into()),
            source: None,
        }
    }

    #[inline(always)]
    fn replace_event(&mut self, converted: TframeEvent, source: Event) -> *const TframeEvent {
        self.source = Some(source);
        // SAFETY: The allocation lives until the drop, and C's use of the previous event has ended.
        unsafe { self.converted.write(converted) };
        self.converted
    }

    fn clear_event(&mut self) {
        self.source = None;
    }
}

impl Drop for CurrentEvent {
    fn drop(&mut self) {
        // SAFETY: The pointer is from `Box::into_raw`, and is freed only here.
        drop(unsafe { Box::from_raw(self.converted) });
    }
}
