# An acknowledged segment was not placed

- **Found by** the fault simulator, as [seed 29215](../fault-simulation.md), whose fix covered only an idle peer.
- **Symptom.** Under continuous long traffic, a message was expected to time out if a cancelled message's slot had absorbed one of its segments.
- **Cause.** Grants have since learned to pass holes (68fa0ba), so the query after the last byte finds such a hole. Two new tests that absorb segments passed without a change. One case remained, by reading: if the absorbed bytes fill the whole grant window, only 160 ms without long data reveal them, and unscheduled messages counted as such data.
- **Fix.** Only granted data counts for that check.
- **Test.** `unscheduled_messages_do_not_hide_missing_granted_bytes` in `crates/tframe-proto/src/session/reassembly.rs`, and the two `absorbed_` tests in `crates/tframe-proto/src/engine/tests/cancellation_order.rs`. An attempt to keep the window full between two engines failed, because a later grant was issued.
