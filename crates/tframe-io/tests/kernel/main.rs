//! Tests against the real kernel. Each one runs in its own network namespace.

mod bypass;
mod packet;
mod ports;
mod ring;
mod routes;
mod support;
mod xdp;
