# Frequent reconnects delayed the fallback behind a late block

- **Found by** a model-run test of middleboxes, on real processes.
- **Symptom.** A firewall dropped each flow after 14 packets, and one endpoint got `reconnect` every 0.3 or 0.5 s. Up to half of the sends failed, against none at aa69945.
- **Cause.** A regression of [the fix for repeated reconnects](repeated-reconnects-cause-fallback.md). Blocked flows were revoked before their stall timeout, and a revoked flow never counted against framing.
- **Fix.** It counts if it is retransmitting, and has been silent for 100 ms or has received for under 20 ms. No send failed in 12 runs with intervals of 0.1 to 0.7 s. At 0.3 s, the slowest took 0.58 to 0.90 s.
- **First attempt.** Only the silence counted. At 0.5 s, every second flow lived for 95 ms, and sends still failed.
- **Second cause.** A reconnect that ended a blocked handshake counted as a failure of kernel TCP, which cancelled the last flow's failure. The slowest send took 3.0 s in 1 of 3 runs at 0.5 s, where aa69945 took 2.5 s. At 0.1 s it took 3.2 to 5.0 s in three runs; aa69945 took 0.65 s in one run and failed sends in another. Such a handshake now counts for nothing. Only the unit test shows that fix: in 18 later runs without it, the slowest send took 1.2 s.
- **Cost.** None known.
- **Tests.** `reconnects_of_blocked_flows_cause_a_fallback` and `reconnects_of_blocked_handshakes_cause_a_fallback` in `crates/tframe-proto/src/connection/dialer/tests.rs`.
