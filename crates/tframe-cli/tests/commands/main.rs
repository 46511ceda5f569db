//! Tests of the commands, as a user runs them. Those that use the network do so on the loopback
//! interface of their own namespace.

mod diagnostics;
mod errors;
mod fleet;
mod log;
mod pipe;
mod process;
