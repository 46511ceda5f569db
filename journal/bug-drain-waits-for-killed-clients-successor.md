# A drain waits for a killed client's successor, which it refuses (open)

- **Found by** a model-run test of [the fix for a client that shuts down](bug-drain-waits-for-refused-successor.md).
- **Symptom.** A named client behind NAT or a one-way firewall is killed and restarts. A server that drains with a message for that name takes the message's whole timeout, 4.6 s instead of 0.2 s, although the successor dials it (6 of 6 runs).
- **Cause** (from the code). `successor_deadline` is set only after an orderly close. The unresolved message keeps the drain open, and a draining endpoint admits no successor.
- **Attempts.** None. The deadline could also apply to unsent messages for an undialable peer that may have exited.
- **Test.** `drain_does_not_wait_for_the_undialable_successor_of_a_killed_client` is expected to fail.
