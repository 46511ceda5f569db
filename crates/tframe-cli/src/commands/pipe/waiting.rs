//! Sends that wait for a host name's look-up or for the selection of its address. Their timeouts run,
//! and other lines pass them.

use std::time::{Duration, Instant};

use tframe::FailureReason;

use super::input::{Id, Line, Request, Target};
use super::resolver::Resolver;

const MAX_BYTES: usize = 128 << 20;
/// What a line costs beside its payload.
const LINE_BYTES: usize = 2048;
const SCAN_INTERVAL_PER_LINE: Duration = Duration::from_nanos(500);

fn get_cost(line: &Line) -> usize {
    match &line.request {
        Request::Send { id, data, .. } => LINE_BYTES + id.get().len() + data.len(),
        _ => LINE_BYTES,
    }
}

#[derive(Default)]
pub struct WaitingSends {
    /// Each with the time at which it was read.
    lines: Vec<(Instant, Line)>,
    byte_count: usize,
    scan_at: Option<Instant>,
}

impl WaitingSends {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn has_capacity(&self) -> bool {
        self.byte_count < MAX_BYTES
    }

    pub fn push(&mut self, line: Line) {
        self.byte_count += get_cost(&line);
        self.lines.push((Instant::now(), line));
    }

    /// Removes the sends whose identifier `is_selected`.
    pub fn take_selected(&mut self, is_selected: impl Fn(&Id) -> bool) -> Vec<Line> {
        let entries = self.lines.extract_if(
            ..,
            |(_, line)| matches!(&line.request, Request::Send { id, .. } if is_selected(id)),
        );
        entries
            .map(|(_, line)| line)
            .inspect(|line| self.byte_count -= get_cost(line))
            .collect()
    }

    /// Removes the sends that have expired, and those that have an answer, with their remaining timeout.
    pub fn take_finished(&mut self, resolver: &mut Resolver) -> Vec<(Line, Option<FailureReason>)> {
        let (now, mut finished) = (Instant::now(), Vec::new());
        if Some(now) < self.scan_at {
            return finished;
        }
        self.byte_count = 0;
        for (read_at, mut line) in std::mem::take(&mut self.lines) {
            let Request::Send {
                to: Target::Text(text),
                timeout_ns,
                is_fail_fast,
                ..
            } = &mut line.request
            else {
                unreachable!("only a send to a host name waits");
            };
            match timeout_ns.checked_sub((now - read_at).as_nanos() as u64) {
                None if resolver.has_answer(text) => {
                    finished.push((line, Some(FailureReason::Unreachable)))
                }
                None => finished.push((line, Some(FailureReason::Timeout))),
                Some(remaining_ns) if resolver.poll_addresses(text, !*is_fail_fast).is_ready() => {
                    *timeout_ns = remaining_ns;
                    finished.push((line, None));
                }
                Some(_) => {
                    self.byte_count += get_cost(&line);
                    self.lines.push((read_at, line));
                }
            }
        }
        self.scan_at = Some(now + SCAN_INTERVAL_PER_LINE * self.lines.len() as u32);
        finished
    }
}
