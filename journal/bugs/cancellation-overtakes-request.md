# A request was delivered after its cancellation

- **Found by** `tframe faults --traffic many-cancellations`, in 19 of 400 seeds.
- **Symptom.** A server got `Event::Cancelled` for a request that it had not seen, and then the request, with no cancellation to follow.
- **Cause.** A cancellation passes a request that waits for its lease, behind a pause of delivery, or in a queue that serves its newest entries first.
- **Fix.** An undelivered request whose caller has stopped waiting is dropped when it is requeued or its hold is reviewed. After a cancellation is dequeued, each message is checked too, until the queue is empty. The caller already has delivery `unknown`. Searching the queue at each `Cancel` would be quadratic.
- **Cost.** One test of a flag per dequeued message.
- **Test.** `request_is_not_delivered_after_its_cancellation` in `crates/tframe-proto/src/engine/tests/cancellation_order.rs`. 1,500 seeds of the pattern pass.
