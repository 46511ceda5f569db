# Thousands of sessions recover slowly on saturated cores (open)

- **Found by** `test_recovery_of_many_sessions_on_two_cores` at full size. Ten endpoints on two cores have 3,600 sessions with 360 peer processes, and every session sends during and after a fault of 2 s.
- **Symptom.** Recovery takes over a second, and some pairs fall back needlessly. If the peers are short of CPU too, sends with a timeout of 15 s fail after a partition.

| Wall-clock, with the peers and the router on two further cores | A round without a fault | Recovery | Of 28,800 messages: failed | On kernel TCP |
| --- | --- | --- | --- | --- |
| Pause, d99b338 | 0.51 s | 1.29 s | 0 | 4 |
| Partition, d99b338 | 1.29 s | 5.36 s | 0 | 8 |
| | 3.57 s | Not recorded | 1 | 356 |
| | 2.76 s | Over 15 s | 5,064 | 342 |
| Partition, aa69945 | 0.66 s | 2.45 s | 0 | 2 |
| | 1.92 s | Over 15 s | 4,214 | 445 |

With more cores for the peers, an earlier development build took [at most 1.17 and 2.12 s](../silent-connections.md), and no message failed.

Later runs had five cores for the peers and the router, on a busy Zen 3 machine. No message failed.

| Wall-clock | A round without a fault, s | Recovery, s | Of 28,800 messages, on kernel TCP |
| --- | --- | --- | --- |
| Partition | 0.41, 0.77, 0.38 | 0.98, 1.27, 1.01 | 4, 4, 0 |
| Pause | 0.72, 0.43, 0.76, 1.18, 1.18 | 2.97, 1.57, 2.15, 2.60, 2.47 | 4, 132, 33, 216, 12 |

In a profile of the fourth recovery from a pause, all seven cores were 96% busy. Softirqs took 54% of their time, which overlaps with the sends. Raw sends, such as pings and their answers, took 13%, and
framed packets 7% on the paused host and 15% on its peers. Opening and closing sockets took 5% and 3%.

- **Cause.** Not traced further. A round without a fault already takes most of the second or more. Probably late answers then cause redials and fallbacks, which need more CPU time, as in a [cold start](cold-start-fails-calls.md).
- **Attempts.** Pings instead of redials ended the failures after a pause; see [silent-connections.md](../silent-connections.md). Nothing further was tried.
- **Test.** That test, in `checker/tests/test_recovery.py`, is an expected failure in `checker/run full`. A wrong delivery, or a failure before the fault or after a pause, still fails it. `checker/run benchmark` enforces the target and allows no failed send.
