//! Datacenter message transport in TCP-shaped packets.
