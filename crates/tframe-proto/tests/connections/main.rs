//! Handshakes, names and redials between several engines, in virtual time.

mod full_table;
mod handshakes;
mod names;
mod network;
mod redials;
