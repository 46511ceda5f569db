# Echo frames stopped an engine

- **Found by** a model-run test with a faulty peer, on real processes.
- **Symptom.** 60,000 held messages and one record of 16,000 `Echo` frames stopped an engine, or a daemon's worker, for 39 s.
- **Cause.** Each `Echo` scanned all held messages. So did each `Token` until the peer's clock was known.
- **Fix.** With more than eight held messages, lease frames cause at most one scan per microsecond per message. A frame that comes sooner sets a timer for the next scan.
- **Cost.** After a stale echo, n held messages may wait n µs longer.
- **Tests.** `many_echoes_cause_one_scan_of_the_held_messages` in `crates/tframe-proto/src/engine/tests/frame_cost.rs`.
