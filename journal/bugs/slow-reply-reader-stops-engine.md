# A `Poller` with queued outcomes ran no pass

- **Found by** a model-run test of the library.
- **Symptom.** An embedded `Poller` had 2,000 queued replies and took 1 ms for each. A call that it made meanwhile was not transmitted for 2 s, and failed with `timeout`.
- **Cause.** `poll_event` ran a pass between events only while one-way messages or requests were queued.
- **Fix.** Every queued event counts. The batch after which `poll_event` returns `None` is counted in events too, because an application that sends for each outcome would otherwise never leave its loop.
- **Test.** `slow_poller_transmits_and_reads_between_outcomes`.
