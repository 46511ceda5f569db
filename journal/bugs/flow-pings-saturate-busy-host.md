# The flow pings of thousands of peers kept a busy host saturated

- **Found by** measuring `tframe rate --peers 10000` again for the manual. With 5,000 peers, five of seven runs made 8,000 to 25,000 calls a second at 4.6 to 10 packets per message. The release f4fef28 made 84,000 to 172,000 at 1.0 to 1.1.
- **Cause.** 5,000 replies queue at the host for 50 ms, so each peer's probe times out, and it [checks its flow](../leaving-a-failed-path.md). A capture had 40,000 flow pings a second, and up to 37,000 answers through the IP layer.
  The limit on checks is per endpoint, so it does not bound their sum. The pings lengthened the queue to 300 ms, and each further reply started another check.
- **Fix.** A subflow remembers for 1 s how long a silence lasted that the peer ended itself, and its next check waits for twice that time. A check also ends when the acknowledged position has changed, because no timer may have run since the acknowledgment.
  On four cores, in alternated runs of 1 s, the rate was 17, 57 and 74 thousand calls/s at 5.1, 1.5 and 1.3 packets per message, against 17, 14 and 14 at 5.6 to 6.7. The first burst of pings remains, and can fill such a run.
- **Cost.** A path that fails within a second of a silence of 50 ms is left after 150 ms instead of 60 (simulated). Most of the 60 is the probe timeout's backoff, which stays until the next sample.
- **An earlier attempt** made no check at all for 1 s after a slow one. It was dropped for two failures that were not traced, and the table has its figures.
- **Tests.** `peer_that_has_just_been_slow_gets_no_further_pings` and `flow_of_a_peer_that_has_been_slow_is_still_replaced_before_its_stall`.

Wall-clock, `tframe rate --peers 5000 --baselines` on seven cores of a busy Zen 3 machine, with temporary switches in one binary. Thousand calls/s:

| Variant | 1 s runs | 3 s runs, alternated |
| --- | --- | --- |
| The rule before the fix | 25, 22 | 16, 123, 121 |
| No check for 1 s after a slow one | 16, 64 | 70, 82, 107 |
| The same for 5 s | | 95, 135, 51 |
| No check at all | 57 | 97, 81, 45 |
| No check while the round trip's bound is 10 ms above its minimum | 27 | |
| A responder sends two pings | 63 | |
| f4fef28 | 84 | 172, 154, 159 |

The rule on the round trip failed, probably because retransmitted segments give no sample. A responder needs all its ports to reach an idle initiator behind a dead ECMP path.

With the attempt, the first burst of pings remains, and can fill a run of 1 s. Runs without a collapse are still slower than the release's. With 10,000 peers, the rate is 5,000 to 9,000 with or without any check, against 52,000 in one run of the release,
and calls timed out in a run of 8 s. The round trip there exceeds the lease. That second cause is not traced.
