# A load balancer's backend that was cut off was reported as restarted

- **Found by** the history check's `paths` scenario with seed 4: 87 and 124 failures in two runs.
- **Symptom.** A backend's link was down for 0.36 and 0.59 s. Its clients' redials reached another backend, and their open messages and replies to the first failed as `peer_restarted`, with a true delivery. The backend ran on. A link that is down for less than the timeout should fail no message.
- **Cause.** [One unanswered SYN](paused-backend-reported-restarted.md) at the backend's own address counted as its end, because that address may be private.
- **Fix.** Silence counts only beside a sign of an exit: the path ended with a FIN or a kernel's RST, or the other endpoint started after the backend's last echo and may be its successor. Otherwise the backend is an ordinary silent peer. While a message waits, its dials alternate with the load balancer's address, which is the only way to a private backend.
- **Rejected on paper.** Waiting only for an address that has been proved: a client that reaches its backend through the load balancer has never proved it.
- **Cost.** Messages that may have reached a backend that was powered off wait for their timeout, as they do without a load balancer.
- **Tests.** `outage_of_a_backend_fails_no_message`, `message_for_a_backend_with_a_private_address_waits_until_the_load_balancer_selects_it` and `silent_backend_is_reported_as_restarted_after_a_reset_or_a_later_start` in `crates/tframe-proto/tests/connections/redials.rs`.
