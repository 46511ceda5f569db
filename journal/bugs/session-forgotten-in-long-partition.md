# A session was forgotten in a long partition

- **Found by** a model-run test on real processes.
- **Symptom.** After a partition of over 600 s, messages with a longer timeout failed as `peer_restarted`, though nothing had restarted.
- **Cause.** The receiver forgot a session 600 s after its path ended. It cannot know the timeouts of messages that never arrived.
- **Fix.** An [interrupted](drain-ends-early.md) session is forgotten only when its peer is known to be gone, or at `max_peers`.
- **Cost.** Sessions of peers that vanished stay in memory, up to `max_peers`.
- **Test.** `messages_in_flight_outlast_a_partition_of_any_length` in `crates/tframe-proto/src/engine/tests/open_work.rs`. The case was not repeated on real processes.
