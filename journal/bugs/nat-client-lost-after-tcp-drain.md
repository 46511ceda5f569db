# A client behind NAT never redialled after a drain on kernel TCP

- **Found by** a model-run test of networks and names, on real processes.
- **Symptom.** The restarted server could not reach the client by name.
- **Cause.** A stream's shutdown ends with `Goodbye`, which otherwise means an eviction by the flow budget and ends the redials.
- **Fix.** `Goodbye` after `Closing` counts as a shutdown.
- **Cost.** None known.
- **Tests.** `client_behind_nat_redials_after_a_drain_on_kernel_tcp` in `crates/tframe-proto/tests/connections/redials.rs`.
