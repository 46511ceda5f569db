# Unread replies made an attached `send_when_ready` fail

- **Found by** a model-run test of the fixes for leases and budgets. 48275a3 had caused it.
- **Symptom.** With 75,000 unread replies of five paused servers, 2,240,096 of 2,256,256 sends to a healthy sixth failed as `backpressure`.
- **Cause.** `AttachedPoller::requeue` charged each requeued reply as a short send, and every unread reply is requeued once per lease.
- **Fix.** A requeued reply takes no send capacity (cd61a2b).
- **Test.** `replies_that_await_a_lease_renewal_take_no_send_capacity`.
