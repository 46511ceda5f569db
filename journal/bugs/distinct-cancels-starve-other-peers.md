# One peer's cancelled calls failed other peers' messages

- **Found by** a model-run test of bad input, on real processes.
- **Symptom.** A mock peer cancelled each request at once. 70 to 90% of a correct peer's sends to an `Endpoint` failed, and the process took up to 408 MiB.
- **Cause.** A regression of [dropping cancelled requests](cancellation-overtakes-request.md). Each still caused an event, but no longer took room in the application's window, so nothing bounded the events.
- **Fix.** A request that is cancelled while it is queued causes no event. No send fails, and the process takes 56 MiB.
- **Cost.** From a peer's first cancellation until the queue is empty, its queued requests are also in a hash table.
- **Left.** A request that is held for a lease still causes the event.
- **Test.** `request_is_not_delivered_after_its_cancellation` in `crates/tframe-proto/src/engine/tests/cancellation_order.rs`, which now expects no event for a queued request.
