//! The order in which the daemon applies a client's commands.
//!
//! A long command waits for its payload, and later ones pass it. Only those that concern the same send or the
//! same request follow it, and a shutdown follows all.

use std::collections::VecDeque;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tframe_proto::MessageKey;

use crate::interface::{Command, Operation};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    /// The send with this tag.
    Send(u64),
    Request(MessageKey),
}

fn list_subjects(command: &Command) -> impl Iterator<Item = Subject> + use<> {
    let (tag, request) = match *command {
        Command::Submit { operation, tag, .. } => match operation {
            Operation::Reply(request) => (Some(tag), Some(request)),
            _ => (Some(tag), None),
        },
        Command::Cancel(_, tag) | Command::AwaitReply(_, tag, _) => (Some(tag), None),
        Command::AbandonRequest(request)
        | Command::ExpectReply(request)
        | Command::Refuse(request)
        | Command::ReportOversizedReply(request) => (None, Some(request)),
        _ => (None, None),
    };
    let request = request.map(|request| Subject::Request(request.get_key()));
    tag.map(Subject::Send).into_iter().chain(request)
}

#[derive(Default)]
pub(super) struct CommandOrder {
    /// For each long command that waits for its payload, the commands that follow it.
    followers: VecDeque<Vec<(Command, Bytes)>>,
    /// The serial number of the first of those long commands.
    first_serial: u64,
    /// The serial number of the last long command that has each subject, or has a follower with it.
    serials: FxHashMap<Subject, u64>,
    /// The commands whose turn has come. They precede every unread one.
    ready_commands: VecDeque<(Command, Bytes)>,
    command_count: usize,
}

impl CommandOrder {
    /// Returns how many commands have been added and not popped.
    #[inline]
    pub(super) fn count_commands(&self) -> usize {
        self.command_count
    }

    #[inline]
    pub(super) fn has_ready_commands(&self) -> bool {
        !self.ready_commands.is_empty()
    }

    /// Adds a command that waits for its payload.
    pub(super) fn add_long_command(&mut self, command: &Command) {
        self.followers.push_back(Vec::new());
        self.record_command(command, self.followers.len() - 1);
    }

    /// Keeps a command with an inline `payload` if it must follow a long one, and returns it otherwise.
    #[inline(always)]
    pub(super) fn defer_command(&mut self, command: Command, payload: &[u8]) -> Option<Command> {
        if self.followers.is_empty() {
            return Some(command);
        }
        let index = match command {
            Command::ShutDown { .. } | Command::AnswerDrain => Some(self.followers.len() - 1),
            _ => list_subjects(&command)
                .filter_map(|subject| self.serials.get(&subject))
                .max()
                .map(|serial| (serial - self.first_serial) as usize),
        };
        let Some(index) = index else {
            return Some(command);
        };
        self.record_command(&command, index);
        self.followers[index].push((command, Bytes::copy_from_slice(payload)));
        None
    }

    fn record_command(&mut self, command: &Command, index: usize) {
        let serial = self.first_serial + index as u64;
        (self.serials).extend(list_subjects(command).map(|subject| (subject, serial)));
        self.command_count += 1;
    }

    /// Makes the first long command, whose `payload` is complete, and its followers ready.
    pub(super) fn complete_command(&mut self, command: Command, payload: Bytes) {
        let followers = self.followers.pop_front().into_iter().flatten();
        for entry in std::iter::once((command, payload)).chain(followers) {
            for subject in list_subjects(&entry.0) {
                if self.serials.get(&subject) == Some(&self.first_serial) {
                    self.serials.remove(&subject);
                }
            }
            self.ready_commands.push_back(entry);
        }
        self.first_serial += 1;
    }

    #[inline]
    pub(super) fn pop_ready_command(&mut self) -> Option<(Command, Bytes)> {
        (self.ready_commands.pop_front()).inspect(|_| self.command_count -= 1)
    }
}
