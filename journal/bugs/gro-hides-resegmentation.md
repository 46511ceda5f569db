# GRO hides resegmentation from the handshake (open)

- **Found by** the fault simulator: `tframe faults` seed 23175661.
- **Symptom.** Behind a normalizer that splits segments into 500 bytes, a short message took 1.025 s, against the promised second. No message failed.
- **Cause.** The receiver's GRO sometimes merges the pieces again. A retransmission of the full-size record then passes the verification, and the flow stalls on later records. That happened twice, so the fallback took 0.86 s. A probe passed in the same way 23 ms later, and replaced the stream before the message had arrived.
- **No fix was tried.** A verification could fail at its first bad record, but then one corrupted packet would also lower a flow's segment size.
- **Test.** `resegmentation_that_gro_sometimes_reverses_causes_a_prompt_fallback` in `crates/tframe-lab/src/sim/faults/tests.rs` was an expected failure. The seed passes since [the handshake changed](../handshake.md), which shifted its schedule and did not remove the cause. No other failing seed is known.
