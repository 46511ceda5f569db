# An attach times out on a busy host (open)

- **Found by** `checker/run quick` with ten workers on 32 cores.
- **Symptom.** A client exited with `cannot attach to the daemon … timed out`, while or just after `strace` traced the daemon. The same tests passed with four workers.
- **Cause.** Not traced. Each of these attaches opens a device, so [the RTNL lock](bug-rtnl-queue-stalls-restarts.md) is a possible cause.
- **Attempts.** None.
- **Tests.** `test_slow_device_delays_only_its_own_clients` and `test_daemon_reads_no_sequence_number_in_repair_mode` expect this timeout at one attach each. Their other checks are unchanged, including the attach of a second client beside the slow device.
