# A call hung if its reply was dropped, and then failed at the server

- **Found by** a model-run test that checked its record of calls under random faults.
- **Symptom.** A caller's packets were lost for longer than `silence_timeout_s`. After the fault, 6 to 10 of 50 calls with replies of 2,000 bytes had no outcome until their timeout.
- **Cause.** A long reply that arrives without a valid lease is held and later dropped, and its call then waits outside the outbox for a repetition. The server's refusal of the request found no call, and nothing checked whether the reply had been resolved.
- **Fix.** A frame that resolves numbers scans the dropped replies, and fails the calls of the resolved ones with `reply_failed`.
- **Test.** `dropped_reply_that_its_server_has_failed_fails_its_call`.
