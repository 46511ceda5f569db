# An extra subflow behind NAT was never redialled

- **Found by** a model-run test of the core, on real processes.
- **Symptom.** After a 2 s outage, half of 100 messages to an endpoint behind NAT timed out after 20 s.
- **Cause.** Only that endpoint could dial, and it redialled an extra subflow for just 1 s. A message cannot leave its subflow.
- **Fix.** The initiator redials an [interrupted](drain-ends-early.md) extra subflow in the background, for as long as a primary one.
- **Cost.** More background dials to a departed peer, within the same limit per engine.
- **Test.** `endpoint_behind_nat_redials_an_interrupted_extra_subflow` in `crates/tframe-proto/src/engine/tests/open_work.rs`.
