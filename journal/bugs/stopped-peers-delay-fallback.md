# Stopped peers delayed the recovery and fallback of other flows

- **Found by** a model's reading of the documented limits.
- **Symptom.** Behind a firewall that drops pings, a recovery or a fallback took up to one more second for each peer that had stopped at the same time.
- **Cause.** Stalled flows waited for a [canary](../silent-connections.md), of which an engine has one per second. A canary whose peer has stopped shows nothing.
- **Fix.** A flow that has waited 100 ms without answered pings opens a test connection to its own peer. If the offer arrives promptly and the flow stays silent, the flow is replaced.
- **Cost.** Test connections, also during an outage: per engine, one first test per 4 ms on average, and one repeated test per 200 ms. They show nothing where a firewall drops them too, so the Recovery promise keeps its exception.
- **Test.** The case `flush_without_pings_or_first_peer` of `test_stalled_flows_are_replaced_only_if_they_are_broken` in `checker/tests/test_interruptions.py` requires recovery within 1 s with one dead peer. `test_stopped_peers_delay_no_recovery_or_fallback` in `checker/tests/test_stopped_peers.py` has five: recovery took 0.52 s and fallback 0.64 s, and both took over 1.3 s at aa69945.
