# Stale state on dial ports delays recovery (partly open)

**Found by** the fault simulator. None was tried on real processes, and none gave a wrong delivery or outcome. The causes come from the seeds' packets.

| Seed | Symptom | Cause | State |
|---|---|---|---|
| 9075922 | A pair is silent for over a second after a pause and a firewall flush | The firewall forgot a connected dial, which waited for pings to show that its peer runs. The peer's kernel still had connections on both ping ports, and answered each ping with an ACK | Fixed: an overdue dial ends when an endpoint with its address completes a handshake. Without such a handshake it still waits up to 5 s |
| 9103042 | A process receives nothing from a superseded one | The check's mistake. The receiver had superseded the paused sender, and was killed before its application saw the successor | Fixed: the check accepts the sender's `superseded` event if that receiver had exited by then. `Fence` still requires a true successor |
| 9195583 | With duplicated packets as the only fault, a message waits 1.2 s | A half-open socket at the peer answers the first probe port with an ACK, and the firewall drops the second port, from which the next dial also starts | Open. Not tried: answering such an ACK with a RST, as TCP does |
| 20040824 | A session is still on kernel TCP 15 s after 41 s of loss | Half of the dial ports are marked, so probes stay on one stale port for 10 s at a time. The seed passed before every initiator redialled; whether those dials mark more ports is not known | Open; no attempt. An unrelated change of timing made this seed pass, so the test also has the 2 of 3,000 seeds that fail with eight of its fault kinds |

**Tests.** The first two seeds are in `seeded_schedules_keep_every_promise`. `duplicated_packets_delay_no_message_for_a_second` and `framing_resumes_after_lasting_loss_behind_half_open_entries`, in `crates/tframe-lab/src/sim/faults/tests.rs`, are expected failures.
