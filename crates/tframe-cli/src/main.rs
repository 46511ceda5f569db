//! The `tframe` command.

fn main() {}
