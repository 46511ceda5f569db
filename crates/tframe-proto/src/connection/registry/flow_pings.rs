//! Naming a session in a flow ping.

use super::Registry;
use crate::event::SubflowId;
use crate::wire::claim::ClaimToken;

/// Returns the token for the session that `incarnation` has numbered `session`.
fn derive_token(incarnation: u64, session: u64) -> ClaimToken {
    ClaimToken::new_flow_ping((incarnation ^ (incarnation >> 34) ^ session) as u32)
}

impl Registry {
    /// Returns the `id` in the pings that the peer of a subflow sends.
    pub(super) fn get_flow_ping_id(&self, id: SubflowId) -> u32 {
        let session = self.entries[id.index as usize].local_session;
        derive_token(self.local.get_incarnation(), session).id
    }

    /// Returns the token of a ping for the peer's side of a subflow's session.
    pub fn build_flow_ping(&self, id: SubflowId) -> Option<ClaimToken> {
        let entry = self.get_entry(id)?;
        Some(derive_token(entry.key?.incarnation, entry.remote_session?))
    }

    pub fn find_pinged_subflow(&self, token_id: u32) -> Option<SubflowId> {
        self.flow_ping_ids.get(&token_id).copied()
    }
}
