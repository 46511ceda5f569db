//! Handshakes, names and redials between several engines, in virtual time.

mod background_dials;
mod controllers;
mod dead_callers;
mod distant_peers;
mod drains;
mod framed_network;
mod handshakes;
mod middleboxes;
mod names;
mod network;
mod redials;
mod reservations;
mod tls;
