//! The settings of `set_forced_tcp` for single peers, which each new engine must get.

use rustc_hash::FxHashSet;

use crate::interface::{Command, Sender, Target};

#[derive(Default)]
pub(super) struct ForcedPeers {
    /// Addresses and names, oldest first. A later entry can undo an earlier one of the same peer.
    settings: Vec<(Target, bool)>,
    /// Those that the current engine cannot link to an address until their peer connects.
    pending_names: FxHashSet<Target>,
}

impl ForcedPeers {
    pub(super) fn record_setting(&mut self, target: Target, is_forced: bool) {
        self.settings.retain(|(other, _)| *other != target);
        self.settings.push((target, is_forced));
        let needless_entries = self.settings.iter().take_while(|(_, is_forced)| !is_forced);
        self.settings.drain(..needless_entries.count());
    }

    pub(super) fn configure_engine(&mut self, commands: &mut Sender<Command>) {
        let targets = self.settings.iter().map(|(target, _)| target.clone());
        self.pending_names = targets
            .filter(|target| matches!(target, Target::Name(_)))
            .collect();
        for (target, is_forced) in &self.settings {
            commands.push(Command::SetForcedTcp(Some(target.clone()), *is_forced));
        }
    }

    pub(super) fn handle_peer(&mut self, name: &str, commands: &mut Sender<Command>) {
        let name = Target::Name(name.into());
        if self.pending_names.remove(&name)
            && let Some(index) = self.settings.iter().position(|(target, _)| *target == name)
        {
            commands.push(Command::SetForcedTcp(Some(name), self.settings[index].1));
            self.push_settings(index, commands);
        }
    }

    /// Pushes the settings of addresses from `start_index` on.
    fn push_settings(&self, start_index: usize, commands: &mut Sender<Command>) {
        for (target, is_forced) in &self.settings[start_index..] {
            if matches!(target, Target::Address(_)) {
                commands.push(Command::SetForcedTcp(Some(target.clone()), *is_forced));
            }
        }
    }
}
