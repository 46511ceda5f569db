# Repeated cancellations exhausted an endpoint's memory

- **Found by** a model-run test with a faulty peer, on real processes.
- **Symptom.** A peer that repeated `Cancel` for one request grew an `Endpoint` by 160 MiB per second.
- **Cause.** Each `Cancel` of an accepted number made an event, and the `Endpoint` moved all of them to a queue without a bound.
- **Fix.** The inbox knows which requests are unanswered, and reports each of them at most once. Cancellations that find the receive queue full wait in the session, as ranges, where they used to be dropped.
- **Cost.** One more set insertion per received message. It was not measured.
- **Tests.** `repeated_cancel_is_reported_once` in `crates/tframe-proto/src/engine/tests/frame_cost.rs`. `cancellations_are_bounded_while_delivery_is_paused` relied on the repetition, and now cancels 100,000 distinct calls.
