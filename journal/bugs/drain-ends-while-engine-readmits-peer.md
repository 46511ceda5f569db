# A drain ended while a connection was between two engines

- **Found by** a model-run test of drains with several engines, on real processes.
- **Symptom.** In 3 of 90 trials a drain ended after 0.2 of its 20 s, and an admitted peer's sends were `unknown`.
- **Cause.** A finished handshake travels to its subflow's engine in a hand-off queue. Neither engine counted it meanwhile.
- **Fix.** The accepting engine is not drained until the owner has taken the binding. An engine also withdraws its drained flag when it admits a hello or binds a path.
- **Test.** `binding_in_a_hand_off_queue_keeps_the_drain_open` in `crates/tframe-proto/src/engine/tests/shutdown.rs`.
