# Peers redialled an unanswered fence check without end

- **Found by** a model-run test of [the fix for lost SYNs](lost-syns-bypass-fence-check.md), of which it was a regression.
- **Symptom.** Each waiting peer sent 63 SYNs a second, also after its only send had failed. 20 TCP-only peers held 9,768 firewall entries.
- **Cause.** The check answered *retry* for as long as it was unanswered, and each *retry* causes another dial within 20 ms.
- **Fix.** After a refused dial or 500 ms, the answer is *denied*. It is not remembered, so a later answer at the address admits the peer.
- **Cost.** The peer's sends fail as `rejected` instead of waiting for their timeouts.
- **Test.** `peer_stops_dialling_after_an_unanswered_fence_check`: 33 SYNs with a silent address, against 708 before, and 2 with a closed port (virtual time).
