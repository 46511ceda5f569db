# A drain abandoned a silent peer

- **Found by** a model-run test of the operator's tools, on real processes.
- **Symptom.** An idle server that began to drain in a 1.1 s outage exited during it, and 4 or 5 of 10 sends failed as `unknown`.
- **Cause.** A session without a path counted as drained, although its peer had not sent `Drained`.
- **Fix.** The drain waits for an [interrupted](drain-ends-early.md) session until `Drained`, a refused dial, a successor or its deadline.
- **Cost.** A dead host costs a drain its whole timeout. A peer without open work that has been away for over 10 s before the drain is not waited for; it has had as long to give up its flow.
- **Test.** `drain_waits_for_messages_that_were_sent_during_an_outage` and `drain_of_a_silent_peer_ends_at_its_deadline` in `crates/tframe-proto/src/engine/tests/open_work.rs`.
