# A drain abandoned a peer that had missed its eviction

- **Found by** a model-run test of the [drain's fixes](drain-ends-early.md), on real processes.
- **Symptom.** The flow budget closed a flow during an outage of 0.2 s. After a draining restart, sends on that flow failed as `unknown`.
- **Cause.** A `Goodbye` counted as an orderly close when it was sent.
- **Fix.** An evicted session is interrupted until the peer answers, and stays so if a record crosses the `Goodbye`.
- **Cost.** A drain within 10 s of evicting a dead peer lasts its whole timeout.
- **Test.** `drain_waits_for_a_message_that_has_crossed_or_missed_an_eviction` and `drain_skips_a_peer_that_has_answered_its_eviction` in `crates/tframe-proto/src/engine/tests/drain_waits.rs`.
