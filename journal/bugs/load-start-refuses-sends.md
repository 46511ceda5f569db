# Sends are refused when a load near the engines' capacity starts (open)

**Found by** alternated runs of `tframe bench --hosts 4 --attach vhost --cores 3` against 3d62bdc, which refused none. [start-up-backlog.md](../start-up-backlog.md) has the earlier work.

**Cause.** The first messages against the direction of a connection wait for the proof of its address. Engines near saturation do not clear that backlog before it reaches a peer's limit of 8,192 messages. In an
experiment with the proofs made beforehand, nothing was refused. The simulator does not show it.

**Attempt.** A probe for which 24 messages wait after 200 µs keeps only a quarter of its random delay, and a DPDK pool touches its single-frame buffers when it is created. Sending such a probe at once filled the
table of `idle-35-s`. Both changes (0efce7f) were reverted, because they gained nothing measurable:

| Runs of 400 ms with refusals, alternated, on an idle 32-core virtual machine | 10 Gb/s | 15 Gb/s |
| --- | --- | --- |
| aa69945 | 1 of 15 (231 sends) | 11 of 15 (up to 20,889) |
| cd61a2b | 1 of 15 (489) | 10 of 15 (up to 24,671) |

A prototype that refused none also had a cheaper data path, and polled for an announced probe in every pass.

**Later attempts.** The proof is not the whole cause. On a machine where this load is nearer to the capacity, 3d62bdc also starts with a backlog of 20 to 50 ms, until each pair has further subflows, but it clears
that sooner. Each column is one alternated series at 15 Gb/s. No change was kept.

| Runs with refusals | Of 9 | Of 8 | Of 12 | Of 15 |
| --- | --- | --- | --- | --- |
| 3d62bdc | 0 | | 4 | 1 |
| f5084c3 | 5 | 5 | 7 | 10 |
| A: `get_owner` names the claimant's engine before the proof, which saves hand-offs | 4 | | | |
| A, and probes without a delay | 4 | | | |
| A, probes without a delay and a touched pool | 3 | | | |
| The same, and a dominant peer is split at once | | | 7 | |
| That split alone | | | 8 | |
| A peer is also split onto a saturated engine | | 6 | | |
| Proofs before the load starts | | 3 | | |
| No padded bursts while long data waits | | | | 8 |
| No padded bursts | | | | 9 |
| No padded bursts, A and a touched pool | | | | 5 |

Padded bursts ([direct-endpoint.md](../direct-endpoint.md)) add 10% to the bytes of this run. What else 3d62bdc does better was not found.

**With [four times the limit](../stalls-and-refusals.md)**, 1 of 15 runs on a quiet machine refused sends (4,657), and 8 of 15 on one whose hypervisor took up to 12% of the time. The backlog remains: the short p99 was 10 to 180 ms.

**Test.** `test_start_of_a_load_at_15_gbps_refuses_no_send` is the expected failure, in `checker/run full` and `benchmark`.
