# Calls fail in a cold start on saturated cores (open)

**Found by** `test_cold_start_of_200_endpoints_on_three_cores`. [silent-connections.md](silent-connections.md) has the earlier work, which took its failures from 39% to 4.8%.

| Wall-clock, 200 endpoints on three cores | Failed |
| --- | --- |
| 100 hosts, 20 calls/s each, an idle machine, three runs each of aa69945 and cd61a2b | None; p99 0.35 to 0.97 s against 0.02 s with tuned TCP |
| The test at cd61a2b, 20 calls/s, one run on a shared machine | None of 32,001 |
| The same, 30 calls/s | 3,120 of 26,202 |

**Cause.** About 15,000 handshakes, their probes and the test's router need more CPU time than the three cores have. At 30 calls/s, retransmission timeouts also rise from 5,054 to 27,863, which adds to that.

**Why it is open.** The dials are already limited and none is repeated, so admission has little left to remove. A prototype with a cheaper handshake (13 packets instead of 19, and announced probes) failed no call
in most runs, but it replaces the wire format and the control plane. Nothing smaller was attempted.

**Test.** That test is the expected failure. It saturates three cores, so only `checker/run full` and `benchmark` run it.
