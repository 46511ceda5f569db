# `expected_principals` failed sends by name when a path was replaced

- **Found by** a model-run test of connections.
- **Symptom.** A server's `expected_principals` covered a client's subnet and did not list that client. Five reconnects failed 17 to 19 of its 1,000 sends to the client's name as `unauthenticated`.
- **Cause.** The server dialled the client's stated address before the client had redialled. The address rule refused that dial, and such a refusal failed every message for the peer.
- **Fix.** That refusal is a failure of its own. It is inconclusive for a session that carries no messages for the address, so those for the name wait for the client's dial. The dial is still refused and logged, so a client that never redials is unreachable.
- **Test.** `expected_principals_fail_no_send_by_name_during_a_reconnect`.
