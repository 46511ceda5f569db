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

- **Cause.** Not traced. A round without a fault already takes most of the second or more. Probably late answers then cause redials and fallbacks, which need more CPU time, as in a [cold start](cold-start-fails-calls.md).
- **Attempts.** Pings instead of redials ended the failures after a pause; see [silent-connections.md](../silent-connections.md). Nothing further was tried.
- **Test.** That test, in `checker/tests/test_recovery.py`, is an expected failure in `checker/run full`. A wrong delivery, or a failure before the fault or after a pause, still fails it. `checker/run benchmark` enforces the target and allows no failed send.
