# Long messages with short timeouts got no goodput at a CPU-bound receiver

- **Found by** a model-run simulation during [the fix for long calls in an overload](link-overload-long.md). aa69945 has it too.
- **Symptom.** Senders offered 1 MiB messages to a receiver whose CPU cannot fill its 1 Gb/s link. Nearly all failed, although one alone takes 12 ms.
- **Cause,** from a trace of the grants. The queue at the core counts as host delay, so the link had no measured limit, and a message was taken to need no time. Every message started, and all expired part-way.
  Windows also cover that delay, so up to 2 MB were granted and on their way, and only bytes without a grant counted as ahead of a new message.
- **Fix.** While the core's queue holds 64 KiB, a message starts behind others only if it can finish at the highest rate that the host has received. Their granted bytes then count too.
  That rate refuses nothing and never delays a lone message: [an earlier admission by the service rate](../overload.md#many-long-senders) refused messages at half of their timeout.

Goodput as a share of the link, simulated with `--device packet`, seeds 1 to 3:

| Senders; offer; timeout; `--cost-scale` | Before | Granted bytes count a third | **They count fully** |
| --- | --- | --- | --- |
| 8; the link's rate; 50 ms; 25 | 0.02, 0.02, 0.04 | 0.89, 0.96, 0.91 | 0.91, 0.96, 1.00 |
| 100; ten times; 50 ms; 25 | 0, 0, 0 | 0.22, 0.46, 0.48 | 0.55, 0.55, 0.55 |
| 100; ten times; 500 ms; 25 | 0.21, 0.10, 0.15 | 0.61, 0.76, 0.71 | 0.86, 0.76, 0.73 |
| 8; the link's rate; 100 ms; 50 | 0, 0, 0 | 0.47, 0.19, 0.45 | 0.49, 0.51, 0.53 |
| The same with a stated rate | 0, 0, 0.02 | 0.51, 0.38, 0.49 | 0.49, 0.47, 0.51 |

With a cost scale of 50 the core carries about half of the link. At ten times the link's rate it also has to refuse the excess. With a threshold of 128 KiB, the first row had 0.70 from the rate alone, and 0.76 with
the granted bytes (seed 1). A threshold of 16 KiB changed nothing beyond the noise. No real process was measured.

**Test.** `long_messages_with_short_timeouts_keep_the_goodput_of_a_cpu_bound_receiver`, in virtual time.
