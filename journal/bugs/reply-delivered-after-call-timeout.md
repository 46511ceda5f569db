# A reply was delivered after its call's timeout

- **Found by** a model-run test of the delivery paths.
- **Symptom.** A call had a timeout of 50 ms and got its reply at once. A caller that dequeued 53 ms to 3 s after the call still got the reply. How late depended on the interface and the back end.
- **Cause.** `check_lease` bounded a reply by its own timeout and by the lease. Only held replies expired with their call.
- **Fix.** `check_lease`, which stamps every message on every path, also bounds a reply by its call's deadline. The call fails as `timeout` with delivery `yes`.
- **Cost.** A caller that awaits a call only after its timeout no longer gets a reply that had arrived in time.
- **Test.** `reply_is_not_delivered_after_the_timeout_of_its_call` in `crates/tframe-daemon/tests/back_ends.rs`.
