# Cold starts

## Slow networks

**Problem.** On [500 machines that stall](time-breakdown.md#on-500-machines), 2.9% of the calls failed against TCP's 0.2%, and a fifth of the session ends fell back.
`test_cold_start_of_stalling_hosts_rarely_falls_back` reproduces that on three cores: 48 hosts on 2 Mb/s links each stop, together with their incoming packets, for 100 to 400 ms about
once a second. There 3.4% of the calls failed, and none with `tcp-tuned`. At 1 Mb/s with 0.5% loss, 86% failed against 0.5%, which is a collapse.

**Cause.** A count of the failed dials showed three timeouts, each of which discarded a connection that worked: 580 of the SYN, 230 of the full-size record and 71 of a slow verification.
I had expected the last alone. Pings could excuse neither of the first two.

| Option | Verdict |
| --- | --- |
| The responder states that it has stalled | On paper: a stopped virtual machine, or a queue in front of it, leaves no trace in its kernel's timestamps |
| The next hello states whether the last flow's segments arrived | On paper: it corrects the verdict, but only after the wasted handshake |
| Keep an unanswered SYN open beside the next | On paper: it doubles the half-open entries of every outage |
| Longer timeouts for all | They would break the fallback within a second |
| **Extend the timeouts while the endpoint's other connections are slow** | Chosen. The kernel reports each connection's round trip, so this is a measurement, and it costs nothing on a fast network |

Wall-clock, a development build on shared cores, about 12,800 calls, one run each. Each row adds to the one before.

| Change | Failed calls | Fallbacks | Dials | Unanswered | Flow pings |
| --- | --- | --- | --- | --- | --- |
| None | 571 | 84 | 2,888 | 786 | 3,951 |
| Extend the steps of a handshake | 459 | 4 | 1,696 | 15 | 2,599 |
| No distant peers, early `Bind`, no flow pings, a longer wait for proofs | 145 | 4 | 1,552 | 11 | 55 |
| Keep stalled flows | 47 | 0 | 1,491 | 20 | 68 |

Three further runs with all of these failed 248, 266 and about 460 calls, with 4, 0 and 3 fallbacks. So the gain in fallbacks and dials is certain, and that in failed calls is not.
At 1 Mb/s, 0.5% loss and 25 calls/s, failures fell from 1,403 of 5,500 to 252 and 385, and fallbacks from 276 to 4 and 6.

**Starved processes** have prompt kernels, so frequent late hellos count too. That took the failures of 200 endpoints on three cores from 3,593 to 364 in a development build. Release builds, alternated, at 30 calls/s each:

| Version | Calls made, of 48,000 | Failed | Fallbacks | Retransmission timeouts | Replied p99, s |
| --- | --- | --- | --- | --- | --- |
| 23596b0 | 33,619; 41,543; 42,258 | 1,077; 845; 210 | 0; 6; 0 | 19,158; 26,900; 19,210 | 4.8; 3.9; 3.6 |
| c11df59 | 44,247; 47,595; 42,567 | 0; 0; 0 | 0; 0; 0 | 10,380; 8,280; 10,302 | 2.4; 1.4; 2.7 |

**A cost.** With 90 senders on a 5 Mb/s link, extended handshakes lowered the goodput of a later overload from 0.73–0.75 to 0.53–0.74 (simulated, five seeds). Probably the redials had given those flows
[the high first estimates](handshake.md#a-wrong-guess-about-the-first-round-trip) that keep their probes from collapsing the link. Since c11df59, late hellos alone therefore neither extend a handshake nor stop flow pings, which gives 0.740 to 0.746.
The simulator's kernel reports no round trip, so **this hides the cost there, and a real kernel on such a link may still have it**.

## What stands in the way

- **The lease.** The remaining failures are timeouts of connected pairs, whose round trip exceeds 300 ms. With [`lease_ms = 1500`](bugs/round-trip-exceeds-lease.md), the 252 failures above became 10. At 2 Mb/s about 1% still fail.
- **Packets.** A sparse call takes 5.3 packets without stalls and 8 with them, so the links fill sooner than with TCP. At 1 Mb/s and 60 calls/s that is an overload, and 74% of the calls still failed.
- **The first dials.** An endpoint has no slow sample until one of its connections completes. The remaining fallbacks are probably from that time.
- **CPU.** The 200 endpoints need 31 s of CPU time in 8 s on three cores. In a profile of the earlier version, a quarter was raw sends of claim probes, pings and their answers.
- **Not built:** a limit on dials that follows their completions when SYNs are unanswered, and socket calls off the engines' threads.

## Saturated cores

200 endpoints on three cores at 30 calls/s each have 500 µs per call. Tuned TCP takes 280 to 370 in the first seconds, and has a p99 of 9 to 86 ms. tframe saturates the cores, so every figure follows
the machine's other load: twelve runs of one binary failed 0 to 745 calls. **The targets, no failure and ten times TCP's p99, are missed.**

`benchmarks/sparse_pairs.py --endpoints 20 --rate 30`, 48,000 scheduled calls, wall-clock. Runs in one pair of rows were alternated.

| Version | Failed | Replied p99, s | Probe timeouts, thousands |
| --- | --- | --- | --- |
| 40dbeae6 | 431, 158, 6 | 3.6, 2.8, 3.2 | 29, 20, 17 |
| With [fewer wake-ups and packets](sparse-pairs.md) (kept) | 169, 3, 0 | 3.8, 2.0, 0.9 | 18, 12, 8 |
| 40dbeae6 | 244, 2,082, 0 | 2.4, 3.9, 1.7 | 20, 78, 10 |
| With those and both options below (d054d7fd) | 79, 4, 0 | 4.3, 3.0, 2.2 | 8, 6, 3 |

| Option | Gain by itself, two runs | Why it was reverted |
| --- | --- | --- |
| A hello that is 25 ms late halves the limit of concurrent dials (4993e7c4) | 0 and 4 failures against 281 and 420, and a third of the probe timeouts | A tester called 60 servers through a proxy with a 40 ms round trip, and 58 calls failed. A late hello does not show a lack of CPU time, and without one the limit only serializes dials |
| Among late hellos, messages follow `Bind` and the flow starts with their round trip (aae097ac) | Unconditionally and with 50 ms, 0 and 77 failures | Without the limit, a reply timed out 225 ms after its call in one fault schedule with lasting loss. That was not traced. Probably a retransmitted hello set the offset of the clocks |

The limit also lowered the batching: a packet cost about 50 µs instead of 32, so the p99 did not fall. A limit that follows the process's own wait for a CPU was not tried.

In a profile, 65% of the time is in the kernel. About a third of the whole comes from the 20 endpoints of each host: every packet passes their 20 socket filters and tcx programs, and one of kernel TCP is
also cloned for their 20 raw sockets (12%). An unloaded new pair has 14 packets besides its call's four, and under saturation lease renewals take 3.3 packets per call. A prototype's two failures of `tframe fleet merge` did not recur in about 50 saturated runs, and remain unexplained.

## Firewall entries

`tframe sim --hosts 1000 --cold` filled all 64,000 entries, although its pairs need 59,904. When both
endpoints of a pair dial at once, the losing connection keeps an entry for 10 s.

| Option | Verdict |
| --- | --- |
| The higher address always waits | Rejected on paper: it delays every first message of a client whose server never dials |
| One side waits 20 ms, but only while it has eight or more dials in progress | Chosen. A hash of both addresses selects the side, so no endpoint waits for all its peers |

With `--duration-ms 5`, the peak is 57,279 entries and no message fails (simulated).

The wait now lasts until fewer than eight dials are in progress, for 20 to 500 ms, and a connected dial keeps its slot until it
ends or for 200 ms. The same run peaks at 57,043 entries (simulated).

## How long a network stays slow

At first one slow round trip counted for 5 s. A SYN that waits for ARP after a link flap is one, so a block 3 s later took 4.6 s to cause a fallback, and a firewall's flush took 2.5 s (`test_link_flap.py`).

| Option | Verdict |
| --- | --- |
| A prompt round trip of a live flow ends the period | On paper: stalling hosts have prompt ones between their stalls, and the data path would have to report them |
| Require two slow samples that do not overlap | On paper: the one dial to a peer 150 ms away has only one |
| **Each slow sample extends the period by 400 ms and by as long as it has lasted** | Chosen. Both cases take under 0.1 s. The 48 stalling hosts had 0 and 4 fallbacks, against 4 and 4 (wall-clock, one run with each lease) |

That was not enough. A SYN-ACK that is retransmitted during a pause gives a sample of 2 s, and a block of another peer's flow 0.5 s later took 2.09 s. So a first sample now counts for at most a second.
And the first option is built after all, without the data path: a flow reports its last input and its round trip only when it stalls or is reset. A first dial into a block still gets the extension within that second.
