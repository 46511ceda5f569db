# A drain on kernel TCP lost its last receipts

- **Found by** a model-run test on real processes.
- **Symptom.** Replies that a draining caller had dequeued failed at their sender as `unknown`.
- **Cause.** The drain closed a stream once the receipts were in the kernel, without proof that the peer had read them. A flow waits for their acknowledgment.
- **Fix.** If a reply has arrived since the peer's `Drained`, the drain sends `Ping` behind the receipts and waits for `Pong`. A stream has one `Ping` outstanding, so that an earlier `Pong` is not taken for this one.
- **Cost.** One round trip at the end of such a drain.
- **Test.** `drain_on_a_stream_waits_until_the_peer_has_read_the_last_receipts` in `crates/tframe-proto/src/engine/tests/open_work.rs`. The case was not repeated on real processes.
