# Paused peers get test connections (open)

- **Found by** a model's review of changed tests. `test_stalled_flows_are_replaced_only_if_they_are_broken` had stopped counting dials at the router.
- **Symptom.** When six servers pause, their client dials all six. At aa69945 it dialled one per second. Still only one flow is replaced, but each dial takes a firewall entry. The router had 20 entries after 1 s and 49 after 8 s, against 13 and 23. The excess is about one entry per stalled flow, plus at most 50 per engine while closed entries last 10 s.
- **Cause.** The [fix for stopped peers](stopped-peers-delay-fallback.md).
- **Why it stays.** Until it dials, the client sees the same in two cases: all peers have paused, or the canary's peer has stopped and a firewall drops pings and has forgotten the other flows. The second case needs the dial to recover within 1 s. So no client passes both the expected failure below and `test_stopped_peers_delay_no_recovery_or_fallback` without earlier evidence about pings. Undoing the fix would delay recovery by 1 s per stopped peer, and five would outlast the default timeout.
- **Rejected on paper.** A ping at each handshake would show that pings pass, but not after a later rule, and would add a firewall entry to every burst of dials.
- **Tests.** The test above now bounds the SYNs at the router. `test_only_the_canary_among_paused_peers_is_dialled`, also in `checker/tests/test_interruptions.py`, is an expected failure.
