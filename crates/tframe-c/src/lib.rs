//! The C interface, over [`tframe::Poller`]. `docs/c.md` describes its use.
//!
//! A pointer argument that Rust declares as `Option<&T>` may be null, which is an error unless stated otherwise.
//! A panic cannot unwind out of an `extern "C"` function, so it aborts the process.
#![allow(unsafe_code)]

mod event;
mod handles;
mod poller;
mod sending;
mod status;

pub use event::*;
pub use handles::*;
pub use poller::*;
pub use sending::*;
pub use status::*;
