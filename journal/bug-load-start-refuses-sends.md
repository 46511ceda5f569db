# Sends are refused when a load near the engines' capacity starts (open)

**Found by** alternated runs of `tframe bench --hosts 4 --attach vhost --cores 3` against 3d62bdc, which refused none. [start-up-backlog.md](start-up-backlog.md) has the earlier work.

**Cause.** The first messages against the direction of a connection wait for the proof of its address. Engines near saturation do not clear that backlog before it reaches a peer's limit of 8,192 messages. In an
experiment with the proofs made beforehand, nothing was refused. The simulator does not show it.

**Attempt.** A probe for which 24 messages wait after 200 µs keeps only a quarter of its random delay, and a DPDK pool touches its single-frame buffers when it is created. Sending such a probe at once filled the
table of `idle-35-s`. Both changes (0efce7f) were reverted, because they gained nothing measurable:

| Runs of 400 ms with refusals, alternated, on an idle 32-core virtual machine | 10 Gb/s | 15 Gb/s |
| --- | --- | --- |
| aa69945 | 1 of 15 (231 sends) | 11 of 15 (up to 20,889) |
| cd61a2b | 1 of 15 (489) | 10 of 15 (up to 24,671) |

A prototype that refused none also had a cheaper data path, and polled for an announced probe in every pass.

**Test.** `test_start_of_a_load_at_15_gbps_refuses_no_send` is the expected failure, in `checker/run full` and `benchmark`.
