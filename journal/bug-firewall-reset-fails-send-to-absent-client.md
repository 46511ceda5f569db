# A firewall's resets fail sends to a paused or partitioned client (open)

- **Found by** the simulator: seeds 341 and 2686 of `tframe faults --traffic firewalled-client-strict,flow-churn`, 2 of 3,000.
- **Symptom.** A one-way firewall answers SYNs to a client with resets. While that client is paused or partitioned, a server's sends by name fail as `unreachable`, with delivery `no`, although their timeouts outlast the fault.
- **Cause.** `RedialPolicy::classify_failure` takes a refused dial for the client's exit once `peer_redial_deadline` has passed. That deadline is unlimited only if the server ended the path itself and `may_refuse_while_alive` is set. Each seed misses that case, according to its packet trace and the code:
  - **Seed 2686.** The client pauses at 0.8 s, before its path has been idle for 300 ms. So it has not requested the [dial-back check](bug-one-way-firewall-no-redial.md), which sets the flag. The server resets the stalled path at 5.3 s, and the deadline is 11 s later (`MAX_STALL_NS + REDIAL_NS`). The sends fail at 16.4 s, and the client resumes at 19.3 s.
  - **Seed 341.** A partition drops the server's outbound packets, and the client resets the path at 1.3 s. The deadline is then 1 s (`REDIAL_NS`) after the server's last unanswered dial. From 27.3 s a second partition drops the client's SYNs, while the firewall's resets reach the server. The sends fail at 28.3 s, 0.1 s before that partition ends.
- **Attempts.** None. A longer deadline would also delay the failure of sends to a client that has exited.
- **Tests.** The expected failures are `send_to_a_firewalled_client_outlasts_a_pause` and `send_to_a_firewalled_client_outlasts_repeated_partitions` in `crates/tframe-lab/src/sim/faults/traffic/tests.rs`.
