# A cancellation misses a send whose address moves to another engine

- **Found by** the model-written history check, as one ignored cancellation, and traced by a model-run test. aa69945 has it too.
- **Symptom.** A sender with two or more engines cancels an unsent message just as its restarted peer connects to it. The message is sent nevertheless, and its true outcome is reported. With 20 restarts and about 150,000 cancellations, that happened 4 to 15 times; with one engine, never.
- **Cause.** The registry moves the address at once, but the old subflow keeps the message until its engine handles the notice, and only then becomes a former holder. In a build that traced 29 cases, the cancellation ran on the new subflow before the resubmission in 26, passed a resubmission in 2, and found no subflow in 1.
- **Fix.** [One ordering rule](../cancellation-order.md). Recording the former holder together with the move would alone still let a cancellation pass the resubmission.
- **Test.** `cancellation_reaches_an_unsent_call_whose_peer_connects_first`.
