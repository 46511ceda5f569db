# A superseded sender was delivered after a receiver restarted behind DNAT

- **Found by** a model-run test of networks and names, on real processes.
- **Symptom.** A default-named receiver behind a forwarded port refused a predecessor, restarted, and then delivered its messages.
- **Cause.** The predecessor keeps the fence. It matched a default-named receiver's successors only without an address translation, so as not to refuse clones. `tframe faults` exempted the case.
- **Fix.** The fence matches every later default-named endpoint that states the same addresses, or answers at an address where the receiver did. The exemption is gone.
- **Rejected on paper.** Matching the observed IP address too: a receiver that is reached through a load balancer and then directly looks exactly like two clones. Matching the host's clock: it does not survive a reboot.
- **Cost.** A superseded process also refuses clones and other backends with default names that started later. With this rule alone, `ReconnectInTime` failed for such a pair in 15 of 1,500 schedules with `--only failover,default-names,containers,restart`, and in seed 88034. That check now excludes a superseded process and a later container that states its receiver's addresses. The promise of recovery never covered superseded processes.
- **Tests.** `superseded_sender_stays_refused_after_a_restart_behind_a_forwarded_port` in `crates/tframe-proto/tests/connections/names.rs`. `superseded_sender_stays_refused_at_a_restarted_container` runs the simulator.
