//! Moving a flow that `LossMonitor` finds lossy to another port.

use crate::Nanos;
use crate::connection::LossTotals;
use crate::engine::Engine;
use crate::event::SubflowId;
use crate::wire::frame::Frame;

impl Engine {
    /// Runs at each timer of a subflow whose flow has had a loss.
    #[cold]
    pub(super) fn monitor_losses(&mut self, now: Nanos, id: SubflowId) -> Option<()> {
        let subflow = self.data.subflows.find(id)?;
        let path = subflow.session.get_path()?;
        let flow = path.get_flow()?;
        let (loss_count, lost_bytes) = flow.get_random_losses();
        let totals = LossTotals {
            loss_count,
            lost_bytes,
            sent_bytes: flow.get_send_position() + flow.get_retransmitted_bytes(),
            retransmitted_bytes: flow.get_retransmitted_bytes(),
            engine: self.index,
            engine_sent_bytes: self.counters.bytes_sent,
            engine_retransmitted_bytes: self.counters.bytes_retransmitted,
        };
        match (
            subflow
                .dialer
                .loss_monitor
                .get_or_insert_default()
                .add_sample(now, totals),
            path.is_initiator(),
        ) {
            (true, true) => self.move_lossy_flow(now, id)?,
            (true, false) => subflow.session.push_control(Frame::LossyPath),
            (false, _) => {}
        }
        Some(())
    }

    /// Schedules the dial that replaces the flow of `id`, if this side has opened it and the limits allow.
    pub(in crate::engine) fn move_lossy_flow(&mut self, now: Nanos, id: SubflowId) -> Option<()> {
        let subflow = self.data.subflows.activate(id)?;
        let (path, dialer) = (subflow.session.get_path()?, &mut subflow.dialer);
        let limit = &mut self.group.lock_directory().move_limit;
        if path.get_flow().is_some()
            && path.is_initiator()
            && subflow.extra.is_none()
            && self.control.shutdown_deadline.is_none()
            && !subflow.session.is_peer_closing()
            && limit.has_room(now)
            && dialer.begin_move(now)
        {
            limit.record_event(now);
            self.counters.flow_moves_started += 1;
        }
        Some(())
    }
}
