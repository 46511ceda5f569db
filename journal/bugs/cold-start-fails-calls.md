# Calls fail in a cold start on saturated cores (partly open)

**Found by** `test_cold_start_of_200_endpoints_on_three_cores`. [silent-connections.md](../silent-connections.md) has the earlier work, which took its failures from 39% to 4.8%.

| Wall-clock, 200 endpoints on three cores | Failed |
| --- | --- |
| 100 hosts, 20 calls/s each, an idle machine, three runs each of aa69945 and cd61a2b | None; p99 0.35 to 0.97 s against 0.02 s with tuned TCP |
| The test at cd61a2b, 20 calls/s, one run on a shared machine | None of 32,001 |
| The same, 30 calls/s | 3,120 of 26,202 |

**Cause.** About 15,000 handshakes, their probes and the test's router need more CPU time than the three cores have. At 30 calls/s, retransmission timeouts also rise from 5,054 to 27,863, which adds to that.

**Attempts**, at 30 calls/s on a shared machine, whose other load changed the results more than most settings did. An endpoint that does not run skips some of the 48,000 calls.

| Setting | Runs | Calls made | Failed | Retransmission timeouts |
| --- | --- | --- | --- | --- |
| None: 32 concurrent dials per engine | 5 | 27,498 to 44,097 | 0 to 5,674 | 10,745 to 56,136 |
| 4 dials | 2 | 28,065, 44,859 | 2,590, 104 | 20,711, 15,582 |
| A first probe allowance of 24 ms | 2 | 32,980, 44,125 | 1,751, 141 | 26,843, 14,777 |
| That allowance and 1 dial | 3 | 48,309, 48,263, 40,728 | 79, 31, 8,400 | 1,306, 1,052, 6,558 |

No setting ended the failures, and none was kept. The last does the least needless work, but a fixed limit of one dial would slow every start and recovery on hosts with spare CPU. A limit
that follows the handshakes' duration was not tried. A prototype with a cheaper handshake (13 packets instead of 19, and announced probes) failed no call in most runs, but it replaces the wire format and the control plane.

**Fix.** [Timeouts that follow the delays of other connections](../cold-start.md#slow-networks). No call failed in three runs of c11df59. Late hellos have had less effect since, and calls fail again on a busy Zen 3 machine (release builds, no fallback):

| Calls/s | Calls made | Failed | Replied p99, s | Framed packets |
| --- | --- | --- | --- | --- |
| 20 | 29,903; 28,427 | 0; 9 | 2.6; 2.6 | 330,577; 318,550 |
| 30 | 34,726; 30,323; 41,571 | 1,165; 877; 450 | 4.6; 4.8; 3.6 | 457,819; 404,862; 435,971 |

That is 10 to 13 framed packets per call. The profile is flat: framed sends take 26% of the busy time, raw sends 11%, and `connect`, stream writes, `ppoll` and page faults 4 to 5% each.

With [checks that wait for a late peer](flow-pings-saturate-busy-host.md), the flow pings of one run fell from 2,954 to 366, and its failed calls from 67 of 46,166 to none of 44,713. The cores stay saturated, at 0.5 ms per call.

Two harsher starts still collapse. With 300 clients and their server on one core, 34 to 168 first messages are confirmed in 21 s. The server gets one process's share of the core, and the clients spend the rest on retransmissions and pings, whose intervals stop growing at about 100 ms.
With a forwarder in user space between the 200 endpoints, 99% of the calls failed in one run. Dial slots that end only at a dial's completion would help neither, because no endpoint there has 32 dials.

**Test.** That test saturates three cores, so only `checker/run full` and `benchmark` run it.
