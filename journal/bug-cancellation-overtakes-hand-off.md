# A cancellation overtook its send

- **Found by** model-run reading of the code, and reproduced in virtual time.
- **Symptom.** With several engines, a send that was cancelled just as its peer moved was delivered, and did not fail as `cancelled`.
- **Cause.** The send waited in the former owner's hand-off queue, and the cancellation went to the new owner.
- **Fix.** The owner repeats a cancellation through each former owner's queue. That copy affects only sends accepted before it.
- **Cost.** Two hand-offs per cancellation and former owner.
- **Remains.** With three engines, the copy can still be first if the cancelling thread is preempted between flushing two queues. The send then has its ordinary, true outcome.
- **Test.** `cancellation_reaches_a_send_that_a_move_of_its_peer_has_delayed`.
