# First messages failed behind a proxy whose address the backends advertise

- **Found by** a model-run test of connections.
- **Symptom.** Behind a round-robin TCP proxy, a new client's sends of the first 100 ms failed as `peer_restarted`, although nothing restarted.
- **Cause.** A dial to an address that the responder states counted as direct, so the first messages preceded the verification of the flow. The proxy did not pass the flow, and the redial reached another backend, to which sent messages cannot move.
- **Fix.** Messages precede the verification only if the dial went to the responder's bound address. A test of the source address instead would miss a transparent proxy, and slow down every client behind NAT.
- **Cost.** A first message to an advertised address waits for the verification, as one to an unadvertised forwarded port already did.
- **Test.** `first_messages_pass_a_round_robin_proxy`.
