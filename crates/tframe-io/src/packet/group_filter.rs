//! The filter that the packet sockets of an endpoint share, as its interfaces and ports change.

use std::io;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use socket2::Socket;

use super::receiver::Receiver;
use crate::filter::{self, Selector};

pub(super) struct GroupFilter {
    selector: Mutex<Selector>,
    sockets: Vec<Weak<Socket>>,
}

impl GroupFilter {
    /// `receivers` must have the filter of `selector`.
    pub(super) fn new(selector: Selector, receivers: &[Receiver]) -> Self {
        let sockets = receivers.iter().map(|receiver| &receiver.socket);
        Self {
            selector: selector.into(),
            sockets: sockets.map(Arc::downgrade).collect(),
        }
    }

    /// Replaces the filters if `edit_selector` changes them, which needs no capability and takes about
    /// 0.2 ms per socket. After an error, the edit is discarded.
    pub(super) fn update_selector(
        &self,
        edit_selector: impl FnOnce(&mut Selector),
    ) -> io::Result<()> {
        let mut current = self.selector.lock().unwrap_or_else(PoisonError::into_inner);
        let mut selector = current.clone();
        edit_selector(&mut selector);
        if (&selector.ports, &selector.interface_filter)
            != (&current.ports, &current.interface_filter)
        {
            let program = filter::build_device_filter(&selector);
            let mut sockets = self.sockets.iter().filter_map(Weak::upgrade);
            sockets.try_for_each(|socket| socket.attach_filter(&program))?;
            *current = selector;
        }
        Ok(())
    }
}
