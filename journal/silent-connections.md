# Telling a slow peer from a broken connection

## The problem

Timeouts ended every silent handshake after 300 to 500 ms and every silent flow after 400 ms. On a saturated host
the redials kept it saturated: 44% of a cold start's calls failed. A pause of 2 s with 3,600 sessions failed half
the calls, and caused 3,144 false fallbacks and 4.5 firewall entries per pair. Yet fallback must take under a second.

## Options

| Option | Result |
| --- | --- |
| Give every connected handshake 5 s | A prototype cut the cold start's failures to 0.12%. But after a partition or a peer's death, the kernel's backoff or the 5 s would decide the recovery time |
| Ask the socket whether its bytes are acknowledged | On paper: it shows nothing after they are, and padding after a hello would move the flow's first sequence number |
| Keep stalled flows, and dial test connections | A prototype recovered from a partition in 0.52 s instead of 2.84. Each answered test held a firewall entry for 10 s, and with seven spare entries only 11 of 100 sessions fell back |
| **Ping the process with a SYN that it answers with RST** | No entry remains. Only consecutive prompt answers count, because a saturated process answers one promptly by chance |

A firewall may drop pings, so one stalled flow per second and engine is still reset, as a canary. A handshake
waits beyond its old timeout only once some ping has been answered.

## What failed on the way

| Symptom | Cause |
| --- | --- |
| 4,694 of 7,200 messages failed after a partition | Every stale echo allowed a new urgent token, and a record can hold two echoes, so tokens multiplied once a round trip exceeded the lease. With that fixed, and the first token taken from the credentials, none failed |
| `all-blocked` filled the table | I blamed the pings of handshakes, but removing them only took the drops from 425 to 361. Canaries fell back first and probed for framing before probes were rationed (194 without that). The rest went when any stalled flow's reset counted as evidence, initiators were preferred and checks had jitter |
| Pings to a healthy peer went unanswered for seconds | Probably an old flow on their 4-tuple at the peer. They now alternate between two ports |
| An outage that ended just after a canary reset all flows | A flow that has waited now gets one retransmission after the evidence |
| A late handshake left the incumbent's start uncertain | Each more precise echo now narrows it. A handshake that took longer than a lease replaces no incumbent |

## Results

Wall-clock on a shared virtual machine, one run each. `test_cold_start_of_200_endpoints_on_three_cores`, release builds:

| Calls/s per endpoint | Version | Calls made | Failed | Dials | Fallbacks | CPU s |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 3d62bdc | 30,020 | 21% | 39,071 | 1,162 | 37.9 |
| 20 | With pings | 26,390 | 1.7% | 15,803 | 0 | 32.4 |
| 30 | 3d62bdc | 45,595 | 39% | 45,977 | 370 | 43.9 |
| 30 | With pings | 29,161 | 4.8% | 16,206 | 0 | 31.5 |

The test still fails. The generator skips calls that were due while it did not run, so the versions did not get the same
load. The cores stay saturated: 63% of the time is in softirq, which includes the test's router, and round trips
of 130 ms leave little of a lease. Raw sockets took 11%, with 20 probed endpoints on each address.

With 3,600 sessions and a development build, no message failed. Recovery took 0.85 and 1.17 s after a pause, with none on TCP.
After a partition it took 1.42 and 2.12 s, with 243 and 77 of 28,800 messages on TCP. A round without a fault took 0.36 to 1.11 s.

## The cost of a handshake

A new pair with one call took 23 packets. Probes on demand, delayed kernel acknowledgments and the token in the
credentials remove about seven, by count. Two further savings were [built later](handshake.md):

- The initiator speaks first. The responder's device must then keep segments until a socket yields their nonce.
- Data follows a full-size `Bind`. The reverse segment size and proxies must then be checked on a bound path. A prototype
  without those checks needed 11 packets, and 1.3 to 3.5 s to fall back through a proxy.

Socket calls still run on the engine's thread. The outside checker's quiet p99 of 5 ms is too coarse to show their effect.
