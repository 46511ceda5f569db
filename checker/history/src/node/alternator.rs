//! Submitting from two threads in strict alternation, which an `Endpoint` takes for contention even on one core.

use std::pin::Pin;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::{Context, Waker};

type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

/// The first poll of a task submits its message.
fn poll_and_spawn(mut task: Task) {
    if (task.as_mut().poll(&mut Context::from_waker(Waker::noop()))).is_pending() {
        tokio::spawn(task);
    }
}

pub struct Alternator {
    tasks: Sender<Task>,
    completions: Receiver<()>,
    is_own_turn: bool,
}

impl Alternator {
    pub fn new() -> Self {
        let ((tasks, task_receiver), (completion_sender, completions)) = (channel(), channel());
        let runtime = tokio::runtime::Handle::current();
        std::thread::spawn(move || {
            let _guard = runtime.enter();
            for task in task_receiver {
                poll_and_spawn(task);
                _ = completion_sender.send(());
            }
        });
        Self {
            tasks,
            completions,
            is_own_turn: false,
        }
    }

    pub fn start_task(&mut self, task: Task) {
        self.is_own_turn = !self.is_own_turn;
        if self.is_own_turn {
            return poll_and_spawn(task);
        }
        self.tasks.send(task).expect("the other thread runs");
        self.completions.recv().expect("the other thread runs");
    }
}
