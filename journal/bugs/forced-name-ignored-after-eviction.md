# `set_forced_tcp` ignored the name of an evicted peer

- **Found by** a model-run test of forced TCP.
- **Symptom.** A named peer exited, and other peers evicted it at `max_peers`. If the application then forced its name to TCP, it was framed when it returned (3 of 3 runs embedded, 2 of 2 attached). A release was ignored likewise (3 of 3).
- **Cause.** The setting was applied through one of the peer's subflows, and an evicted peer has none. Similarly, a forced name was lost with its peer if the first handshake failed.
- **Fix.** The setting is applied to the peer itself, and a release also covers its addresses. A name stays forced after a failed handshake.
- **Tests.** `forced_tcp_applies_to_the_name_of_an_evicted_peer` and `forced_name_outlives_a_failed_first_handshake`.
