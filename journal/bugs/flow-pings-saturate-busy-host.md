# The flow pings of thousands of peers keep a busy host saturated (open)

- **Found by** measuring `tframe rate --peers 10000` again for the manual. With 5,000 peers, five of seven runs made 8,000 to 25,000 calls a second at 4.6 to 10 packets per message. The release f4fef28 made 84,000 to 172,000 at 1.0 to 1.1.
- **Cause.** 5,000 replies queue at the host for 50 ms, so each peer's probe times out, and it [checks its flow](../leaving-a-failed-path.md). A capture had 40,000 flow pings a second, and up to 37,000 answers through the IP layer.
  The limit on checks is per endpoint, so it does not bound their sum. The pings lengthened the queue to 300 ms, and each further reply started another check.
- **Attempt.** In `Repath::poll_step`, an acknowledgment that ended a check with pings after 20 ms or more set `trusted_at` to 1 s later. It helped, as the table shows, and is not applied.
  With it, fault seed 20040824 reported a reply's timeout at the wrong time, and a flow that failed after that second was not replaced within 300 ms. Neither was traced. The first may be
  [the imprecise reply timeout](reply-timeout-is-imprecise.md) in a shifted schedule. The second may be a longer probe timeout, or an abandoned check, which only a later timer ends.
- **Test.** `peer_that_has_just_been_slow_gets_no_further_pings` is expected to fail.

Wall-clock, `tframe rate --peers 5000 --baselines` on seven cores of a busy Zen 3 machine, with temporary switches in one binary. Thousand calls/s:

| Variant | 1 s runs | 3 s runs, alternated |
| --- | --- | --- |
| The present rule | 25, 22 | 16, 123, 121 |
| No check for 1 s after a slow one | 16, 64 | 70, 82, 107 |
| The same for 5 s | | 95, 135, 51 |
| No check at all | 57 | 97, 81, 45 |
| No check while the round trip's bound is 10 ms above its minimum | 27 | |
| A responder sends two pings | 63 | |
| f4fef28 | 84 | 172, 154, 159 |

The rule on the round trip failed, probably because retransmitted segments give no sample. A responder needs all its ports to reach an idle initiator behind a dead ECMP path.

With the attempt, the first burst of pings remains, and can fill a run of 1 s. Runs without a collapse are still slower than the release's. With 10,000 peers, the rate is 5,000 to 9,000 with or without any check, against 52,000 in one run of the release,
and calls timed out in a run of 8 s. The round trip there exceeds the lease. That second cause is not traced.
