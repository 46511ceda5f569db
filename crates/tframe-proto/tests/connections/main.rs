//! Handshakes, names and redials between several engines, in virtual time.

mod handshakes;
mod names;
mod network;
mod redials;
