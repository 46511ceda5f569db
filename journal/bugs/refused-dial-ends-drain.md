# One refused dial ended a drain

- **Found by** a model-run test of the drain's fixes, as a lead.
- **Symptom.** A firewall reset a draining initiator's flow and dials for 0.8 s. The drain ended, and the peer's sends were `unknown`.
- **Cause.** The first refusal counted as the peer's exit.
- **Fix.** In a drain, an interrupted peer counts as gone only after its dials have been refused for 1 s. No sender can tell a lasting refusal by a firewall from a closed port.
- **Cost.** A peer that was killed unnoticed lengthens a drain by about 1 s.
- **Test.** `drain_outlasts_a_firewall_that_briefly_refuses_its_dials` in `crates/tframe-proto/src/engine/tests/drain_waits.rs`.
