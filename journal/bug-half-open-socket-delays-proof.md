# A half-open socket delays the proof of an address (open)

- **Found by** the fault simulator, as seed 20150800.
- **Symptom.** After a restart and a firewall flush, sends to the new process's address take over a second, although that process has connected to the sender.
- **Cause,** from the packets. The flow to the predecessor takes 400 ms to stall. The claim probes and the dial then reuse its port and get no answer. That dial leaves a half-open socket at the peer, which answers the next probes on the port with ACKs. It resembles [the other stale ports](bug-stale-probe-ports.md), whose fixes did not make this seed pass.
- **No fix was tried.**
- **Test.** `half_open_socket_delays_no_reconnection` in `crates/tframe-lab/src/sim/faults/tests.rs` is an expected failure.
