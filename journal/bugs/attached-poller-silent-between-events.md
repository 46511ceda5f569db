# A slow attached `Poller` sent nothing between its events

- **Found by** reading, in a model-run test of the library.
- **Symptom.** Its receipts and replies waited until its queue of events was empty, and its daemon suspended the engine after 100 ms. An embedded one runs passes between events.
- **Cause.** Only `poll`, `wait` and `flush` exchanged records with the daemon.
- **Fix.** A dequeue polls first if the last poll is over 0.5 ms old. As on an embedded engine, it then returns `None` once the events of the application's own poll are dequeued.
- **Cost.** One reading of the clock for each outcome that `poll_event` returns.
- **Test.** `slow_reader_sends_receipts_between_its_events` in `crates/tframe-daemon/tests/back_ends/`.
