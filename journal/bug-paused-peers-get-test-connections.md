# Paused peers get test connections (open)

- **Found by** a model's review of changed tests. `test_stalled_flows_are_replaced_only_if_they_are_broken` had stopped counting dials at the router.
- **Symptom.** When six servers pause, their client dials all six. At aa69945 it dialled one per second. Still only one flow is replaced, but each dial takes a firewall entry.
- **Cause.** The [fix for stopped peers](bug-stopped-peers-delay-fallback.md).
- **Why it stays.** Until it dials, the client sees the same in two cases: all peers have paused, or the canary's peer has stopped and a firewall drops pings and has forgotten the other flows. The second case needs the dial to recover within 1 s.
- **Rejected on paper.** A ping at each handshake would show that pings pass, but not after a later rule, and would add a firewall entry to every burst of dials.
- **Tests.** The test above now bounds the SYNs at the router. `test_only_the_canary_among_paused_peers_is_dialled`, also in `checker/tests/test_interruptions.py`, is an expected failure.
