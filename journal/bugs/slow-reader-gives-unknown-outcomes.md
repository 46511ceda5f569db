# Calls that expire behind a very slow reader have delivery `unknown` (open)

- **Found by** a model-run test of the limits.
- **Symptom.** An `Endpoint` calls `recv` every 500 ms, and dequeues 16 of 3,000 calls. 2,548 fail as `timeout` with delivery `unknown`. With a `recv` every 20 ms, all that expire fail as `backpressure` with delivery `no`.
- **Cause.** The lease of the handle's messages ends between two reads, so `recv` requeues them all. The window counts that as having been emptied and doubles, and nothing refuses a message in the handle.
- **Possible fix.** Let a requeue neither count as a dequeue nor enlarge the window.
- **Test.** `calls_that_expire_behind_a_slow_reader_are_safe_to_repeat`, an expected failure.
