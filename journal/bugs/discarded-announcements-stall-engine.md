# Discarded announcements stalled an engine

- **Found by** a model-run test of bad input, on real processes.
- **Symptom.** A mock peer announced and discarded unscheduled messages of 128 KiB with 4 MB/s of frames. 8 of 10 long messages of another peer failed.
- **Cause.** Each announcement of 8 bytes allocated a whole buffer, and each discard freed it outside the pool.
- **Fix.** Beyond 64 reservations of a peer, the buffer of an unscheduled message grows as its bytes arrive. Discarded buffers return to the pool.
- **Cost.** Such a buffer may be copied as it grows.
- **Test.** `announcements_without_data_allocate_few_buffers` in `crates/tframe-proto/src/session/reassembly.rs`.
