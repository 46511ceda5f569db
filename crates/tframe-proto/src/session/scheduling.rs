//! What a session and congestion control tell each other about long messages.

use super::state::Session;
use crate::Nanos;
use crate::congestion::{LinkState, RemoteHosts};
use crate::path::Path;
use crate::wire::frame::Frame;

impl Session {
    /// Adopts the link's current settings for new long messages.
    pub fn update_scheduling(&mut self, link: &LinkState) {
        self.settings.unscheduled_bytes = link.get_unscheduled_bytes();
        self.settings.age_priority = link.get_age_priority();
    }

    /// Tells the peer how long the current grant has waited in this host, if that time has changed.
    pub fn record_grant_arrival(&mut self, link: &LinkState) {
        self.update_scheduling(link);
        let holding_ns = link.get_arrival().delay_ns;
        if self.get_path().and_then(Path::get_flow).is_some()
            && self
                .holding_time
                .update_report(holding_ns, 2 * link.get_send_burst().duration_ns)
        {
            self.push_control(Frame::HoldingTime(holding_ns));
        }
    }

    pub fn handle_holding_time(&mut self, holding_ns: Nanos) {
        if let Some(reassembly) = &mut self.reassembly {
            reassembly.get_window_mut().set_holding_time(holding_ns);
        }
    }

    pub fn get_remote_host(&self) -> RemoteHosts {
        self.get_path().map_or(RemoteHosts::default(), |path| {
            RemoteHosts::new(path.get_key().remote_ip)
        })
    }

    /// Updates the grant window with the long data of the current packet.
    #[inline]
    pub fn apply_long_arrivals(&mut self, now: Nanos, link: &mut LinkState) {
        link.record_long_sender(self.get_remote_host());
        if let (Some(reassembly), Some(path)) = (&mut self.reassembly, &self.path) {
            let latest_rtt_ns = path
                .get_flow()
                .map_or(0, |flow| flow.get_rtt().get_latest());
            reassembly
                .get_window_mut()
                .apply_arrivals(now, latest_rtt_ns, link);
        }
    }
}
