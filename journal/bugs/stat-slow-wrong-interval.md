# `stat --slow` blamed the network for a slow reader

- **Found by** a model-run test of the operator's tools.
- **Symptom.** On kernel TCP, a reader's delay of 120 ms showed under `NETWORK`.
- **Cause.** Only flows record the time of an acknowledgment. A missing one counted as arriving with the receipt.
- **Fix.** Such a message has the new `network_and_reader_ns`, and `stat` prints `-` for the two parts. Dividing it would take `SO_TIMESTAMPING` and a read of the error queue for each write, or a new frame.
- **Remains.** A paused framed receiver causes retransmissions, so its pause shows under `RETRANSMISSION`. The interval is true, and the documentation now names that cause.
- **Test.** `slow_reader_does_not_count_as_the_network` in `crates/tframe-proto/src/engine/tests/receipts.rs`.
