# A peer that kept moving between engines missed its timeouts

- **Found by** the fault simulator, as seed 20157914.
- **Symptom.** A message with a timeout of 3 ms failed after 23 ms.
- **Cause.** A subflow's timer is armed when it transmits, or after 5 ms on a full link. Each move to another engine restarted that wait.
- **Fix.** An engine arms the timeouts of a peer that it adopts.
- **Test.** `messages_time_out_while_their_peer_keeps_moving_on_a_full_link` in `crates/tframe-lab/src/sim/faults/tests.rs`.
