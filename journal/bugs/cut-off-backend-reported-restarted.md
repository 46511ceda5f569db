# A load balancer's backend that is cut off is reported as restarted (open)

- **Found by** the history check's `paths` scenario with seed 4: 87 and 124 failures in two runs.
- **Symptom.** A backend's link was down for 0.36 and 0.59 s. Its clients' redials reached another backend, and their open messages and replies to the first failed as `peer_restarted`, with a true delivery. The backend ran on. A link that is down for less than the timeout should fail no message.
- **Cause.** [One unanswered SYN](paused-backend-reported-restarted.md) at the backend's own address counts as its end, because that address may be private.
- **Possible fix.** Keep dialling a backend whose own address has been proved, until the messages' timeouts.
- **Test.** `outage_of_a_backend_fails_no_message` is the expected failure.
