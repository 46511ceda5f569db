# Stale state on dial ports delayed recovery

**Found by** the fault simulator. None was tried on real processes, and none gave a wrong delivery or outcome. The causes come from the seeds' packets.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 9075922 | A pair is silent for over a second after a pause and a firewall flush | The firewall forgot a connected dial, which waited for pings to show that its peer runs. The peer's kernel still had connections on both ping ports, and answered each ping with an ACK | An overdue dial ends when an endpoint with its address completes a handshake. Without such a handshake it still waits up to 5 s |
| 9103042 | A process receives nothing from a superseded one | The check's mistake. The receiver had superseded the paused sender, and was killed before its application saw the successor | The check accepts the sender's `superseded` event if that receiver had exited by then. `Fence` still requires a true successor |
| 9195583 | With duplicated packets as the only fault, a message waits 1.2 s | Every claim probe used the same two ports. A half-open socket at the peer answered the first with an ACK, and the firewall dropped the second, from which the next dial also started | Claim probes have four ports that no dial uses, and each starts where the previous one ended |
| 2665 with `--only duplication` | A message waits 1.002 s | A responder took one stale port for an outage, and waited another 200 ms for the initiator | It waits only if an ephemeral port got no answer too |
| 20040824, 20030400 | A session is still on kernel TCP 15 s after lasting loss | Nearly all eight dial ports had half-open entries, and probes stayed on one for 10 s at a time | [28 ports for dials](reused-tuple-refused.md). Probes move every 2.3 s, and marks outlast their subflow. With 24 marks within 30 s, all dials move every 10 s |

**Attempts.** Answering the ACK with a RST, as TCP does, was not built: a kernel's ACK never reaches the device.
More ports alone were not enough, because the dials of sessions used all 28 within 30 s of heavy loss. Of 3,000 seeds with the eight fault kinds in the test,
8 failed before, 2 with more ports, and none once those dials were rationed too.

**Cost.** A pair can have up to 32 half-open entries instead of 8 under lasting loss. An outage alone still marks at most four dial ports.

**Tests.** The first two seeds are in `seeded_schedules_keep_every_promise`. `duplicated_packets_delay_no_message_for_a_second` and `framing_resumes_after_lasting_loss_behind_half_open_entries` are in `crates/tframe-lab/src/sim/faults/tests.rs`.
`one_stale_port_does_not_make_a_responder_wait_again` and `probes_find_a_port_without_a_half_open_entry_soon_after_lasting_loss` are in `crates/tframe-proto/src/connection/dialer/tests.rs`.
