# A cancellation missed a call whose reply was held

- **Found by** a model-run check of a history under faults: one of 6.3 million sends was a cancelled call that was still open after 2.5 s. Its server had replied. That run was not traced, but the tests below give the same symptom every time.
- **Cause.** A reply takes its call out of the outbox on arrival, and is then held if its sender's lease has ended. A cancellation searched only the outbox, so the call stayed open until the server returned or a timeout passed.
- **Fix.** A cancellation also marks the held replies, and their next scan, which is rate-limited, ends the call as `cancelled` with delivery `yes`. An attached endpoint first gives back a long reply that waits for its renewal. A cancelled `Call` that is still pending repeats its cancellation, because its reply may have been held only afterwards.
- **Cost.** Awaiting a cancelled `Call` sends its engine one more command.
- **Tests.** `cancellation_ends_a_call_whose_reply_is_held`, and on each back end `cancellation_ends_a_call_whose_reply_waits_for_a_paused_server`.
