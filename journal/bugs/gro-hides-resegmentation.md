# GRO hid resegmentation from the handshake

- **Found by** the fault simulator: `tframe faults` seed 23175661.
- **Symptom.** Behind a normalizer that splits segments into 500 bytes, a short message took 1.025 s, against the promised second. No message failed.
- **Cause.** The receiver's GRO sometimes merges the pieces again. A retransmission of the full-size record then passes the verification, and the flow stalls on later records. That happened twice, so the fallback took 0.86 s. A probe passed in the same way 23 ms later, and replaced the stream before the message had arrived.
- **Fix.** No handshake can rule that out, so the flow itself detects a split. If a record at the expected position is incomplete, and another segment ends exactly where that record does, the flow ends at once instead of after 400 ms. Four flows that end so soon cause the fallback. Corruption or a stray segment matches both only by a chance of 2^-16.
- **Rejected on paper.** A verification could fail at its first bad record, but one corrupted packet would then lower a flow's segment size, and GRO can also merge the first transmission.
- **Tests.** `resegmentation_that_every_handshake_misses_causes_a_fallback_without_a_stall` in `crates/tframe-proto/src/engine/tests/early_bind.rs` forces the order of events. The seed, in `resegmentation_that_gro_sometimes_reverses_causes_a_prompt_fallback`, had stopped showing the bug when [the handshake changed](../handshake.md).
