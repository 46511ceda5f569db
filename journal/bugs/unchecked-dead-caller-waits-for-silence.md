# A caller that dies before its dial-back check is cancelled only by silence (open)

- **Found by** one slow run of `caller_that_ends_without_a_shutdown_has_its_request_cancelled`, and reproduced in virtual time.
- **Symptom.** A caller exits under 200 ms after its first call, and no reset of its flow reaches the server. Its host refuses every dial, but its request is cancelled after 30 s and not within one. After a later exit it takes 0.83 to 0.99 s.
- **Cause.** A firewall may refuse dials for a live caller, so a refusal counts only after a reset, an accepted dial or a passed dial-back check. That check starts after 200 ms of silence.
- **Possible fix.** Start the check with the first request. That costs each pair a probe, and still leaves one round trip.
- **Test.** `refused_dial_cancels_the_request_of_a_caller_that_exits_at_once` is the expected failure.
