//! Handshakes, names and redials between several engines, in virtual time.

mod names;
mod network;
