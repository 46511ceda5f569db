//! The wire format.

/// Window field of a framed SYN or SYN-ACK. A SYN is framed if it has this window or has PSH set.
pub const SYN_WINDOW: u16 = 0xf7a3;
