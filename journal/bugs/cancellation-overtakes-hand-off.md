# A cancellation overtook its send

- **Found by** model-run reading of the code, and reproduced in virtual time.
- **Symptom.** With several engines, a send that was cancelled just as its peer moved was delivered, and did not fail as `cancelled`.
- **Cause.** The send waited in the former owner's hand-off queue, and the cancellation went to the new owner.
- **Fix.** The owner repeats a cancellation through each former owner's queue. That copy affects only sends accepted before it.
- **Remaining orders,** found by model-run reading and forced in tests. The copy was still first if the cancelling thread was preempted between flushing two queues, or if the peer moved twice. It also missed a send of the same batch, whose time is equal. Each send then had its ordinary, true outcome.
- **Second fix.** An engine flushes its queues before it posts a cancellation. A send or a cancellation that misses the owner returns to the engine that accepted it, so both take one route. The owner repeats a copy if the peer has moved since it was made. Where tags are unique, times are not compared.
- **Cost.** Three hand-offs per cancellation and former owner, and one more for a send that a move has delayed.
- **Tests.** `cancellation_reaches_a_send_that_a_move_of_its_peer_has_delayed`, and the four `cancellation_follows_*` tests in `cancellation_order.rs`.
