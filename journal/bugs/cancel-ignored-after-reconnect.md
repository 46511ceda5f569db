# A cancellation was ignored after a reconnection

- **Found by** a model-run fault test, on real processes.
- **Symptom.** After the receiver had opened a new connection, 253 cancelled sends to its address had no outcome.
- **Cause.** The connection does not hold the address until a proof, so the cancellation resolved the address to a new, empty subflow.
- **Fix.** The directory lists the subflows that have released each address. A cancellation goes to them too, and creates no subflow.
- **Cost.** One lock of the directory per cancellation by address.
- **Tests.** `cancellation_finds_a_call_whose_subflow_has_released_the_address` in `crates/tframe-proto/src/engine/tests/cancellation.rs`.
