# An engine refused an accepted first reply after its peer had moved

- **Found by** a model-run test of [several ordered callers](several-ordered-callers-deadlock.md), on real processes with two engines.
- **Symptom.** The late reply to a caller's first call was accepted and then failed as `backpressure`, so the call failed as `reply_failed`. That happened in 2 of 4 runs with three callers and 4 MiB replies, and 2 of 2 with eight callers and short replies.
- **Cause.** The [earliest reply](out-of-order-reply-deadlocks-caller.md) may exceed the peer's limit. An engine that no longer owned the subflow counted no reply as the earliest, and the owner also counted the replies that other engines had accepted. The handle counts per engine, as the budget does. This is from reading; both cases were then reproduced in virtual time.
- **Fix.** An engine counts only its own replies, and takes a reply for the earliest if it cannot see them. None of the same six runs failed afterwards.
- **Cost.** A `Poller` that replies on an engine from which the peer has moved has twice the limit per peer.
- **Tests.** `earliest_reply_passes_the_limit_of_an_engine_that_has_moved_its_peer` and `earliest_reply_of_an_engine_ignores_the_replies_of_another`.
