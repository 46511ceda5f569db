# Recovery during an overload takes over a second (open)

- **Found by** `tframe faults`, in 3 of the seeds 24,000,000 to 24,199,999.
- **Symptom.** Each schedule overloads a 100 Mb/s link behind a switch with a 16 MB queue. It ends with a firewall flush (24180645), a flush after reconnects (24169450), or heavy loss and reordering (24122911). One pair's first delivery comes 1.00, 1.25 and 1.04 s after the last fault, against a promise of 1 s. No message is lost or duplicated.
- **Cause.** Not traced. Each seed passes with `--without overload`. The queue holds over a second of data, so the handshake probably waits in it. aa69945 fails only 24169450.
- **Attempts.** None.
- **Tests.** `overloaded_pair_recovers_within_a_second` in `crates/tframe-lab/src/sim/faults/tests.rs` runs the three seeds, and is an expected failure. Since [peers are placed differently](../stable-ownership.md), which changes each schedule and does not fix the cause, only 24169450 fails reliably.
