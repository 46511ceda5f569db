# Eviction exceeded the receive limit

- **Found by** a model-run test with a faulty peer, on real processes.
- **Symptom.** A peer queued 60,000 short messages and then sent `Message` frames of 65,000 bytes. The receiver grew to 2.4 GiB, with a limit of 256 MiB.
- **Cause.** At a full queue, the peer's oldest message of any length made room for a new one of any length.
- **Fix.** The limit is checked again after an eviction. A `Message` frame with over 1,460 bytes of data, which no release has sent, is a protocol error.
- **Cost.** The protocol now states that length.
- **Tests.** `message_longer_than_a_short_record_ends_the_path` in `crates/tframe-proto/src/engine/tests/frame_cost.rs`.
