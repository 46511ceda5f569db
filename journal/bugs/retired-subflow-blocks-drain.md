# A retired extra subflow made a drain last its whole timeout

- **Found by** a model-run test of drains with several engines, on real processes.
- **Symptom.** With a live, idle client behind NAT, 9 of 10 drains lasted their whole timeout if its RSTs were lost, and 1 of 10 without a fault.
- **Cause.** A regression of [waiting for evicted peers](drain-abandons-evicted-peer.md). An extra subflow whose `Goodbye` got no clean answer stayed interrupted, and the client never redialled it.
- **Fix.** It closes only after the peer's `Drained`, so no message can have missed the `Goodbye`, and it is not interrupted.
- **Test.** `drain_skips_an_extra_subflow_whose_retirement_got_no_answer` in `crates/tframe-proto/src/engine/tests/open_work.rs`.
