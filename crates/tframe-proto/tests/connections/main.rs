//! Handshakes, names and redials between several engines, in virtual time.

mod background_dials;
mod dead_callers;
mod drains;
mod handshakes;
mod names;
mod network;
mod redials;
mod reservations;
mod tls;
