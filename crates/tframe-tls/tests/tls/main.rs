//! Credentials and exchanges with generated certificates, at fixed times.

mod credentials;
mod exchange;
mod policy;
mod reload;
mod renewal;
mod roots;
mod support;
