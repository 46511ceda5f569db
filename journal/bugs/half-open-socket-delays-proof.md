# A half-open socket delayed the proof of an address

- **Found by** the fault simulator, as seed 20150800.
- **Symptom.** After a restart and a firewall flush, sends to the new process's address took over a second, although that process had connected to the sender.
- **Cause,** from the packets. Other subflows held seven of the eight dial ports, so claim probes and dials shared the last. Each probe left a half-open firewall entry that dropped the answer to the next dial, and each dial left a half-open socket that answered the next probe.
- **Fix.** Claim probes and pings have [ports of their own](stale-probe-ports.md), and dials have 28.
- **Cost.** [More descriptors and ports](reused-tuple-refused.md).
- **Test.** `half_open_socket_delays_no_reconnection` in `crates/tframe-lab/src/sim/faults/tests.rs`.
