# A probe closed the stream to a live backend

- **Found by** a model-run test of the fixes to fallback.
- **Symptom.** A client in fallback reached one of 12 backends only through a round-robin load balancer. After about 7 s, sends by name failed in both directions for up to 8 s, in 7 of 9 runs.
- **Cause.** A regression of the first [attempt for hashing balancers](framing-never-resumes-behind-hashing-balancer.md). Once probes from all other ports had reached other backends, the idle stream was closed so that its port could be used. The redial reached another backend too.
- **Fix.** No probe closes a stream before it has a verified flow to the same peer.
- **Cost.** A session stays on kernel TCP if only the stream's port selects its backend.
- **Test.** `probes_that_reach_another_backend_keep_the_stream` in `crates/tframe-proto/tests/connections/background_dials.rs`.
