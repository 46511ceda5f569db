# First messages fail behind a proxy whose address the backends advertise (open)

- **Found by** a model-run test of connections.
- **Symptom.** Behind a round-robin TCP proxy, a new client's sends of the first 100 ms fail as `peer_restarted`, although nothing restarts.
- **Cause.** A dial to an address that the responder states counts as direct, so the first messages precede the verification of the flow. The proxy does not pass the flow, and the redial reaches another backend, to which sent messages cannot move.
- **Test.** `first_messages_pass_a_round_robin_proxy`, an expected failure.
