# A busy receiver starves its task

**Found by** a model-run test of the library. In a `select!` with a loaded `serve`, a timer of 10 ms fired after 9 s, so a busy server could not notice a shutdown signal.

**Cause.** `recv` was ready for as long as the engine's thread refilled the inbox, so neither `serve` nor a plain receive loop returned to its executor.

**Fix.** `recv` yields once after 64 consecutive dequeues on a thread, before it takes a message, so it stays cancellation-safe. Tokio's cooperative budget was rejected: it
covers only tokio, and once it is used up, it would stop another executor that runs inside a tokio task.

**Cost.** One further poll per 64 messages of a backlog. A single poll of `recv` can return `Pending` although a message is queued; `try_recv` is the method for that use.

**Test.** `busy_serve_yields_to_its_executor` counts the requests served per poll.
