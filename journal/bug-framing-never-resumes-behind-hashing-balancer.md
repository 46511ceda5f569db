# Framing never resumes behind a balancer that hashes the source port (open)

- **Found by** a model-run test of middleboxes.
- **Symptom.** After a block has ended, a session through such a load balancer can stay on kernel TCP.
- **Cause.** Every probe uses one dial port, which is not the stream's. If that port selects another backend, each probe is rejected.
- **Attempt,** in 99b9714 and then undone. A probe that reached another backend moved to the next dial port. Once all had been tried, an idle stream was closed, so that its own port could be used.
  Framing resumed, but each half caused a worse bug:
  - Behind a round-robin balancer with 12 backends, the redial after the close reached another backend, and sends by name failed for up to 8 s (7 of 9 runs, in a model-run test of the change).
  - The rotation could stop at the stream's own port. When the stream then stalled, the redial reused its 4-tuple and got no answer for 100 ms, so `test_floating_address_moves_to_another_host` missed its second in 6 of 40 runs.
- **Not tried.** A rotation that skips the stream's port, without the close. It would leave only the sessions for which no other port selects their backend.
- **Test.** `test_framing_resumes_behind_a_balancer_that_hashes_the_source_port` in `checker/tests/test_needless_fallback.py` is an expected failure.
