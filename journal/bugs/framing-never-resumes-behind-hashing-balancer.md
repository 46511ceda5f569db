# Framing did not resume behind a balancer that hashes the source port

- **Found by** a model-run test of middleboxes.
- **Symptom.** 45 s after a block had ended, 7 or 8 of 8 clients of four backends were still on kernel TCP.
- **Cause.** Every probe used one dial port, which was not the stream's. If that port selected another backend, each probe was rejected.
- **First attempt,** in 99b9714 and then undone. It rotated the port, and [closed an idle stream](probe-closes-stream-to-live-backend.md) once all had been tried.
  Its rotation could also stop at the stream's own port. When the stream then stalled, the redial reused its 4-tuple and got no answer for 100 ms, so `test_floating_address_moves_to_another_host` missed its second in 6 of 40 runs.
- **Fix.** After a probe has reached another backend, the next probe moves to the next free port. A redial does not move. The first 32 such probes of a stream cause no backoff.
- **Cost.** Each of those probes leaves a closed firewall entry, 50 to 100 ms apart.
- **Second fix.** With 12 backends, none of the 27 other ports selected the backend of 10% of the sessions. Each such probe now uses [a new port](../dial-ports.md).
- **Tests.** `test_framing_resumes_behind_a_balancer_that_hashes_the_source_port` and `test_framing_resumes_if_no_other_reserved_port_selects_the_streams_backend` in `checker/tests/test_needless_fallback.py`. The latter's predecessor let only the stream's own port select the backend, which no hash does, and which still prevents framing.
