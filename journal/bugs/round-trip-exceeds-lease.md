# A round trip above the lease delivers nothing (open)

- **Symptom.** While other traffic keeps 400 ms of queue on the path, every send fails, although its timeout is 3 s and a kernel TCP echo passes. `tcp_only` does not help.
- **Cause.** A message is delivered only while the newest echo is younger than the lease of 300 ms. An echo is a round trip old when it arrives.
- **Why no default of 300 ms can pass.** The receiver knows only that the sender ran at some time after the token left. With a round trip of 400 ms, that may be 400 ms ago, and a successor is ready 306 ms after its predecessor's end. Any rule that delivers then can deliver a predecessor's message. A longer default delays every start by as much.
- **Mitigation.** `lease_ms`, up to 2,000. Each hello states it, and a pair uses the shorter one, so no receiver trusts an echo for longer than the sender's successor is silent. Challenges of a name's holder follow that lease.
- **Limit.** A successor cannot learn what its predecessor stated, and a default that covered every setting would delay each start by 2 s. So whoever lowers the lease must set `predecessor_lease_ms`. A failure does not name the lease, because only the receiver knows that it holds the message.
- **Open.** The default still delivers nothing. An endpoint that can have no successor could state the longest lease at no cost; that was not tried.
- **Tests.** `message_passes_a_queue_of_320_ms_with_default_settings` is the expected failure. The setting has `message_passes_a_queue_only_within_the_shorter_lease_of_its_pair`, `start_is_silent_for_the_longer_of_its_own_and_its_predecessors_lease` and `silent_incumbent_keeps_its_name_for_its_own_lease`.
