//! The log on standard error. Engines write to it, so a line only enters a bounded queue, which
//! another thread writes.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, OnceLock};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Context;
use tracing::level_filters::LevelFilter;

/// Further lines are dropped and counted.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long an exiting process waits for the reader of standard error.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: Mutex<LineQueue> = Mutex::new(LineQueue::new());
static QUEUE_CHANGED: Condvar = Condvar::new();

struct LineQueue {
    lines: VecDeque<Vec<u8>>,
    byte_count: usize,
    dropped_count: u64,
    /// The writer has taken a line and has not finished it.
    is_writing: bool,
}

impl LineQueue {
    const fn new() -> Self {
        Self {
            lines: VecDeque::new(),
            byte_count: 0,
            dropped_count: 0,
            is_writing: false,
        }
    }

    fn is_empty(&self) -> bool {
        self.lines.is_empty() && self.dropped_count == 0
    }

    fn push_line(&mut self, line: &[u8]) {
        if self.byte_count + line.len() > MAX_QUEUED_BYTES {
            self.dropped_count += 1;
        } else {
            self.byte_count += line.len();
            self.lines.push_back(line.into());
        }
    }

    /// After the last line, returns one that counts the dropped ones.
    fn pop_line(&mut self) -> Option<Vec<u8>> {
        if let Some(line) = self.lines.pop_front() {
            self.byte_count -= line.len();
            return Some(line);
        }
        let count = std::mem::take(&mut self.dropped_count);
        (count > 0).then(|| {
            format!("warning: {count} log lines were dropped while standard error was blocked\n")
                .into()
        })
    }
}

fn lock_queue() -> MutexGuard<'static, LineQueue> {
    QUEUE.lock().expect("no holder of the lock panics")
}

/// Takes one whole line in each write, as the formatter makes them.
struct QueueWriter;

impl Write for QueueWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        lock_queue().push_line(line);
        QUEUE_CHANGED.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Queues the library's events. Only the first call has an effect.
pub fn collect_events(max_level: LevelFilter) {
    _ = tracing_subscriber::fmt()
        .with_max_level(max_level)
        .with_target(false)
        .with_ansi(false)
        .with_writer(|| QueueWriter)
        .log_internal_errors(false)
        .try_init();
}

/// Like `eprintln!`, but it never blocks.
pub fn write_line(text: std::fmt::Arguments<'_>) {
    _ = QueueWriter.write(format!("{text}\n").as_bytes());
}

/// Starts the thread that writes the queued lines, unless it runs.
pub fn start_writer() -> anyhow::Result<()> {
    static WRITER: OnceLock<JoinHandle<()>> = OnceLock::new();
    if WRITER.get().is_none() {
        let writer = std::thread::Builder::new().spawn(run_writer);
        _ = WRITER.set(writer.context("cannot start the log's thread")?);
    }
    Ok(())
}

fn run_writer() {
    // A later `drop_capabilities` does not reach this thread.
    _ = tframe_io::drop_capabilities();
    let mut queue = lock_queue();
    loop {
        let line = queue.pop_line();
        queue.is_writing = line.is_some();
        QUEUE_CHANGED.notify_all();
        queue = match line {
            Some(line) => {
                drop(queue);
                _ = io::stderr().write_all(&line);
                lock_queue()
            }
            None => (QUEUE_CHANGED.wait(queue)).expect("no holder of the lock panics"),
        };
    }
}

/// Moves the queued lines to `output`, for a command that writes them itself and starts no writer.
pub fn take_lines(output: &mut Vec<u8>) {
    let mut queue = lock_queue();
    output.extend(std::iter::from_fn(|| queue.pop_line()).flatten());
}

/// Waits until the queued lines are written, or for [`FLUSH_TIMEOUT`] after the writer has begun.
pub fn flush_lines() {
    let mut queue = lock_queue();
    // The error that ends the command may be the limit on threads.
    if !queue.is_empty() && start_writer().is_err() {
        return std::iter::from_fn(|| queue.pop_line())
            .for_each(|line| _ = io::stderr().write_all(&line));
    }
    queue = (QUEUE_CHANGED.wait_while(queue, |queue| !queue.is_writing && !queue.is_empty()))
        .expect("no holder of the lock panics");
    drop(
        QUEUE_CHANGED.wait_timeout_while(queue, FLUSH_TIMEOUT, |queue| {
            queue.is_writing || !queue.is_empty()
        }),
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_queue_drops_whole_lines_and_reports_their_count() {
        let (mut queue, line) = (LineQueue::new(), vec![b'x'; MAX_QUEUED_BYTES / 2]);
        for _ in 0..2 {
            (0..5).for_each(|_| queue.push_line(&line));
            let lines = Vec::from_iter(std::iter::from_fn(|| queue.pop_line()));
            assert!(lines.len() == 3 && lines[0] == line && lines[1] == line);
            assert!(lines[2].starts_with(b"warning: 3 log lines") && queue.is_empty());
        }
    }
}
