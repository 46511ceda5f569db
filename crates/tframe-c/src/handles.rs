//! Values that C copies without reading them. Each is decoded and checked at its use.

use std::ffi::c_char;
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use tframe::{Destination, MessageId, PeerId};

use crate::status::*;

/// Where to send a message: an address from `tframe_resolve`, or the peer of an event. It may be copied.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct TframeDestination {
    /// Only the library reads it.
    pub opaque: [u8; 32],
}

/// Identifies a received message on every poller of its endpoint. It may be copied.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct TframeMessageId {
    /// Only the library reads it. Compare two with `tframe_is_same_message`.
    pub opaque: [u8; 64],
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Target {
    /// With its scope, which Borsh omits.
    Address(SocketAddr, u32),
    Peer(PeerId),
}

/// Bytes that are all zero decode as `None`.
#[inline(always)]
fn encode_value<const LENGTH: usize>(value: impl BorshSerialize) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    (Some(value).serialize(&mut &mut bytes[..])).expect("the value fits its handle");
    bytes
}

#[inline(always)]
fn decode_value<T: BorshDeserialize>(mut bytes: &[u8], name: &str) -> Result<T, TframeStatus> {
    (Option::deserialize(&mut bytes).ok().flatten())
        .ok_or_else(|| record_invalid_argument(format_args!("{name} was not set by tframe")))
}

impl From<PeerId> for TframeDestination {
    #[inline]
    fn from(peer: PeerId) -> Self {
        Self {
            opaque: encode_value(Target::Peer(peer)),
        }
    }
}

impl From<MessageId> for TframeMessageId {
    #[inline]
    fn from(id: MessageId) -> Self {
        Self {
            opaque: encode_value(id),
        }
    }
}

#[inline(always)]
pub(crate) fn read_destination(
    destination: Option<&TframeDestination>,
) -> Result<Destination<'static>, TframeStatus> {
    let bytes = &require_argument(destination, "destination")?.opaque;
    Ok(match decode_value(bytes, "destination")? {
        Target::Address(SocketAddr::V6(mut address), scope_id) => {
            address.set_scope_id(scope_id);
            Destination::Address(address.into())
        }
        Target::Address(address, _) => address.into(),
        Target::Peer(peer) => peer.into(),
    })
}

#[inline(always)]
pub(crate) fn read_message_id(id: Option<&TframeMessageId>) -> Result<MessageId, TframeStatus> {
    decode_value(&require_argument(id, "message")?.opaque, "message")
}

/// Sets `destination` to the first address of `address`, which is `HOST:PORT`. A host name blocks for its lookup.
///
/// # Safety
///
/// `address` must be NULL or end with NUL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tframe_resolve(
    address: *const c_char,
    destination: *mut TframeDestination,
) -> TframeStatus {
    convert_result(|| {
        // SAFETY: See above.
        let text = require_argument(unsafe { read_text(address, "address") }?, "address")?;
        let destination = require_argument(std::ptr::NonNull::new(destination), "destination")?;
        let address = tframe::resolve(text).map_err(|error| {
            record_invalid_argument(format_args!("cannot resolve address {text:?}: {error}"))
        })?;
        let scope_id = match address {
            SocketAddr::V4(_) => 0,
            SocketAddr::V6(address) => address.scope_id(),
        };
        let opaque = encode_value(Target::Address(address, scope_id));
        // SAFETY: C's type of the parameter promises room for the value.
        unsafe { destination.write(TframeDestination { opaque }) };
        Ok(())
    })
}

/// Returns whether both identify one message, such as a request and its `TFRAME_EVENT_KIND_CANCELLED` event.
#[unsafe(no_mangle)]
pub extern "C" fn tframe_is_same_message(
    first: Option<&TframeMessageId>,
    second: Option<&TframeMessageId>,
) -> bool {
    read_message_id(first).is_ok_and(|id| read_message_id(second) == Ok(id))
}
