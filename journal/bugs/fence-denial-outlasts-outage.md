# A fence denial outlasted the outage of the fenced address

**Closed.** [Fail-stop fencing](../fail-stop-fencing.md) replaced the fence by address. The text below describes the state before that.

- **Found by** a model-run test of [the fix for endless retries](fence-retries-fill-firewall.md), of which it was a regression.
- **Symptom.** After one rejected send during a 3 s outage of the fenced address, the pair's next send was rejected too, 5 or 20 s after the outage (8 of 8 runs).
- **Cause.** The candidate's `FenceCheck` kept its start time and its refusals. The next handshake started a dial, but was denied before that dial could be answered.
- **Fix.** An address's silence and refusals expire with its dial series, which lasts 1 s. The next handshake starts another series, and is pending until an answer, a refusal or 200 ms.
- **Cost.** While the address stays silent, such a handshake is repeated every 10 to 20 ms for those 200 ms. The state is per address, so peers that keep it dialled are denied at once.
- **Limit.** If the answer takes over 200 ms, as after a lost SYN, that send is still rejected.
- **Tests.** `first_send_succeeds_after_an_outage_of_the_fenced_address`. `resumed_fence_check_refuses_the_replacement_that_ends_the_outage` shows that the expiry admits nobody.

## What is open

A review found that `unanswered_fence_check_refuses_only_later_default_names_until_an_answer` had gained a wait of 1 s with the denial. Without it, a send is rejected if it starts up to 300 ms after an outage that has just refused another, and confirmed from 325 ms on (virtual time, steps of 25 ms). While the dial series runs, the address counts as silent until a later SYN is answered. No fix was tried. That test now waits 400 ms, and `send_at_the_end_of_an_outage_of_the_fenced_address_succeeds` is the expected failure.
