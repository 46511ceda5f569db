# Peers that stay blocked keep others on kernel TCP (open)

- **Found by** a model-run test of connections.
- **Symptom.** A client has 40 peers in fallback, and the block ends for 8. After 60 s, 5 to 7 of those are still on kernel TCP. If it ends for all, none is after 2.1 s.
- **Cause.** From eight sessions in fallback on, one peer probes at a time, to save firewall entries. A failed probe keeps the turn for `RATIONED_PROBE_TIMEOUT_NS` (10 s), and the next turn goes to whichever timer fires first.
- **Possible fix.** Pass the turn after one failure, at a bounded rate, to the peer with the fewest failed probes. Each failed probe leaves a firewall entry, so that rate needs a budget.
- **Test.** `framing_resumes_beside_peers_that_stay_blocked`, an expected failure.
