# A caller that dies before its dial-back check was cancelled only by silence

- **Found by** one slow run of `caller_that_ends_without_a_shutdown_has_its_request_cancelled`, and reproduced in virtual time.
- **Symptom.** A caller exits under 200 ms after its first call, and no reset of its flow reaches the server. Its host refuses every dial, but its request is cancelled after 30 s and not within one. After a later exit it takes 0.83 to 0.99 s.
- **Cause.** A firewall may refuse dials for a live caller, so a refusal counts only after a reset, an accepted dial or a passed dial-back check. That check started after 200 ms of silence.
- **Fix.** The server starts the check at the first timer that finds a request open, which is that request's receipt at the latest. A caller that was never silent had no check at all before.
- **Failed attempt.** Deleting the request for a check that a sender adds to its queries. One-way senders need it too, and 90 of them on 5 Mb/s fell from a goodput of 0.74 to 0.737.
- **Cost.** A pair with slow handlers has its one probe earlier, and a pair that is never silent has one too.
- **What no check can decide.** A caller that exits before the probe reaches it, about a millisecond after its first request, and whose resets are all lost, looks like a paused one behind a rejecting firewall.
- **Test.** `refused_dial_cancels_the_request_of_a_caller_that_exits_at_once`.
