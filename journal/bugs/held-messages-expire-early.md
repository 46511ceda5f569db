# An outage failed held messages long before their timeout

- **Found by** a model-run test of the protocol core.
- **Symptom.** 100 queued messages had a timeout of 60 s, and the application read again during an outage of 12 s. All failed as `unreachable`.
- **Cause.** A message that waited 10 s for a lease renewal was refused, and a refusal is final.
- **Fix.** Holding never fails a message before its deadline. Where it was refused, it is dropped and its number leaves the set of accepted ones. That is the state of a message that found the queue full, so the sender's next query gets `Missing`, and it repeats the message. A number that its sender has resolved stays accepted.

| Held message | Dropped for a repetition | Fails |
|---|---|---|
| One-way or request | After 10 s, or at its estimated deadline. Above half of the receive limit: a long one after 2 s, a short one after 300 ms | At its sender |
| Long reply | After 10 s, or 2 s above half of the limit. Its call's ticket stays, and the repetition takes it | At its own deadline or its call's |
| Short reply | Never, because the ticket would count as much | The same |

- An estimated deadline counts only from 300 ms after the hold began, since the awaited echo may correct it. The lease check at the dequeue is unchanged.
- **Rejected, by reasoning.** Holding every payload until its deadline: a dead sender would keep memory for as long as it had chosen.
- **Cost.** Dropped messages cross the network again. The call of a held reply whose server is unreachable waits for the reply's timeout, not for 10 s. The wire format is unchanged.
- **Tests.** `outage_fails_no_held_message`, `outage_fails_no_held_reply` and `held_reply_fails_its_call_when_it_expires` in `crates/tframe-proto/src/engine/tests/held.rs`.
