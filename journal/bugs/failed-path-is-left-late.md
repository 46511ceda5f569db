# A flow leaves a failed path only after 400 ms (open)

- **Found by** `tframe scenario failure`: `black-hole`, `lossy-spine`, `firewall-flush`, `failover`, `firewall-outage` and `syn-limit`.
- **Symptom.** On 32 simulated hosts at 80% load, the victims recover after 620 to over 970 ms, against a target of 25. Over 2 million sends are refused. The backlog then leaves at line rate, and hosts that had no fault see a p99 of 46 ms in their worst interval. With the firewall's table 74% full, the recovery overflows it, and 1.7 million messages fail. The scenario's traffic ends before that flood, so it shows the missed recovery and not the harm to bystanders.
- **Cause.** A flow is replaced only after `STALL_NS`, and never for loss. Nothing limits the rate of a backlog of short messages but the flow's loss window.
- **Attempts.** A prototype pinged from other ports after two probe timeouts, and redialled if the peer answered: recovery in 7 to 21 ms. Letting new messages pass a backlog with a delay-based window then lowered the bystanders' p99 from 202 to 35 µs. Testing the path with a connection instead of a ping doubled the firewall entries. One delay-based window for all short messages throttled busy bystanders (p99 48 ms).
- **Tests.** `flows_leave_a_failed_spine_link_within_25_ms` and `flows_recover_from_a_firewall_failure_within_25_ms` in `crates/tframe-lab/src/sim/tests.rs` are expected failures.
