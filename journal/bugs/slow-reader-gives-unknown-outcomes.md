# Calls that expired behind a very slow reader had delivery `unknown`

- **Found by** a model-run test of the limits.
- **Symptom.** An `Endpoint` called `recv` every 500 ms, and dequeued 16 of 3,000 calls. 2,548 failed as `timeout` with delivery `unknown`. With a `recv` every 20 ms, all that expired failed as `backpressure` with delivery `no`.
- **Cause.** The lease of the handle's messages ends between two reads, so `recv` requeues them all. The window counted that as having been emptied and doubled, and only the engine refuses a late message.
- **Fix.** A requeue neither counts as a dequeue nor doubles the window. Of 300 such calls, at most the 4 of the smallest window then had delivery `unknown`, against 292.
- **Test.** `calls_that_expire_behind_a_slow_reader_are_safe_to_repeat`, whose refusals have 100 ms of wall-clock time, and `window_shrinks_for_a_reader_whose_messages_outlast_their_lease`.
