//! Tests of the models through the crate's public interface.

#[path = "../common/mod.rs"]
mod common;
mod config_file;
mod faults;
mod firewall;
mod harness;
mod offloads;
mod parsing;
mod partitions;
mod queueing;
mod star;
mod translation;
