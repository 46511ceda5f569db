# A reconnect every 15 ms on a lossy link

One model-run test saw 194 of 768 sends of 100 KB fail with 3% loss and a `reconnect` every 15 ms, against 33 of 769 at aa69945. Its script was not kept. Repeated runs show no regression in failures.

Two `pipe` processes on a bridge that drops 3% of the TCP packets exchanged 100 messages of 100 KB per second for 8 s. Both versions ran at the same time on the same four cores. The table gives the failed sends of each run of 800, without segmentation offload.

| Reconnects | Timeout | Cores | aa69945 | 4bdf159 |
| --- | --- | --- | --- | --- |
| Sender, every 15 ms | 5 s | Idle | 0, 0, 0 | 0, 0, 0 |
| Sender, every 15 ms | 1 s | Idle | 61, 56, 55 | 0, 0, 0 |
| Sender, every 15 ms | 5 s | Beside a build | 48, 43, 25, 0, 0 | 0, 0, 0, 0, 0 |
| Receiver, every 15 ms | 5 s and 1 s | Idle | 0 in six runs | 0 in six runs |
| Receiver, every 15 ms | 5 s | Beside a build | 38, 18, 0, 0, 0 | 12, 8, 0, 0, 0 |
| Receiver, every 200 ms | 5 s | Beside a build | 0 in five runs | 0 in five runs |

The pair is close to its capacity: only 15 to 20 paths open per second, each lives for at most 15 ms, and an unfinished long message restarts on the next. Whether the backlog reaches the timeout depends on the losses and the CPU, so single runs differ by more than the versions do. Every send had one outcome.

One difference is consistent. With the receiver's reconnects on idle cores, the median latency is 72 to 203 ms, against 23 to 48 ms at aa69945. That version [took reconnects for failures of framing](bugs/repeated-reconnects-cause-fallback.md) and fell back three to eleven times per run, and kernel TCP suits such short paths better: with `tcp_only`, both versions take 17 to 28 ms.
