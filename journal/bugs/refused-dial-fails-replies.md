# A refused dial to a live client failed its replies

- **Found by** a model-run test of the protocol core, on real processes.
- **Symptom.** A client's firewall answered SYNs with RST. After `reconnect_all` at the server, 21 to 33 calls per run failed as `reply_failed`.
- **Cause.** The server dialled back, and took the refusal for proof that the client had exited, although the client had never answered at that address.
- **Fix.** Such a refusal is inconclusive while the initiator is expected to redial: for 1 s after the path's end or an unanswered dial, and for 11 s if this side ended the path.
- **Cost.** Messages for a killed client without a proved address fail after about 1 s instead of at once. Messages to its address still fail at once.
- **Tests.** `refused_reverse_dial_fails_no_message_for_a_live_client` and `message_for_a_dead_client_fails_before_its_timeout` in `crates/tframe-proto/tests/connections/redials.rs`.
