# An attached endpoint's long replies never finished on a busy CPU

- **Found by** a model-run test of the daemon.
- **Symptom.** Of 200 concurrent calls with 4 MiB replies, 3 to 7 finished in 20 s while three busy loops shared the CPU. Embedded, all took 1.6 s.
- **Cause.** Once the queue of long payloads took over 300 ms, every reply arrived after its lease. It was copied back, renewed, and appended to the same queue.
- **Fix and cost.** A payload crosses once, and only its lease is renewed. See [the bug with the same cause](attached-periodic-poller-long-message.md).
- **Test.** `periodic_poller_gets_long_messages_and_replies` in `crates/tframe-daemon/tests/back_ends.rs`, whose reply waits in that queue.
