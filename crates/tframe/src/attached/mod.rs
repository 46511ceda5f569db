//! An endpoint whose engine runs in `tframe daemon`. See `journal/daemon.md`.
//!
//! The two processes exchange the records of `crate::interface` in shared memory, and descriptors
//! and wake-ups on a Unix socket. The public items are the daemon's side, for `tframe-daemon`.

mod bulk;
mod commands;
mod connection;
mod control;
mod credentials;
mod forced_peers;
mod fuzzing;
mod handshake;
mod hosted;
mod order;
mod outage;
mod poller;
mod requests;
mod sends;
mod status;
#[cfg(test)]
mod tests;

pub use self::control::{ControlListener, ControlSocket};
pub use self::fuzzing::check_client_memory;
pub use self::handshake::{
    INTERFACE_VERSION, Request, Settings, read_request, refuse_request, report_pending_request,
};
pub use self::hosted::{HostedDevice, HostedEndpoint};
pub(crate) use self::poller::AttachedPoller;
pub(crate) use self::status::fetch_client_status;
pub use self::status::{ClientStatus, DaemonStatus, get_draining_path, send_status};
pub use crate::metrics::{MetricsServer, StatusSource};
pub use crate::poller::signal::Signal;
pub use tframe_proto::wire::VERSION as WIRE_VERSION;
