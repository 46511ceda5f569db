# Long messages with short timeouts get no goodput at a CPU-bound receiver (open)

- **Found by** a model-run simulation during [the fix for long calls in an overload](link-overload-long.md). aa69945 has it too.
- **Symptom.** Senders offer 1 MiB messages to a receiver whose CPU cannot fill its 1 Gb/s link. Nearly all fail, although one alone takes 12 ms.

| Simulated with `--device packet`, seed 1 | `--cost-scale` | Timeout | Goodput | Refused share of the failures |
| --- | --- | --- | --- | --- |
| 8 senders, twice the link | 18 | 50 ms | 1.00 | 1.00 |
| 8 senders, the link's rate | 25 | 50 ms | 0.04 | 0.12 |
| | 25 | 500 ms | 0.84 | 0.40 |
| 100 senders, ten times the link | 25 | 50 ms | 0 | 0.85 |
| | 25 | 500 ms | 0.33 | 0.46 |

- **Cause,** by reading. A message is admitted if it can finish at the link's rate. The receiver is slower, so it starts messages that then expire part-way.
- **Why it is open.** An earlier admission by the measured service rate [refused messages at half of their timeout](../overload.md#many-long-senders). That rate also falls with slow senders. No other fix was tried.
- **Test.** `long_messages_with_short_timeouts_keep_the_goodput_of_a_cpu_bound_receiver` in `crates/tframe-lab/src/sim/scenarios/deadlines.rs` is the expected failure, in virtual time.
