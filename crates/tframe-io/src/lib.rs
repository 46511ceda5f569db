//! Packet devices, routes and fallback sockets for tframe.
