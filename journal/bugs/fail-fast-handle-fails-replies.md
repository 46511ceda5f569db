# A fail-fast handle failed replies

- **Found by** a model-run test of the library, on real processes.
- **Symptom.** A reply through a fail-fast handle failed during an outage of 2 s, with timeouts of 10 s.
- **Cause.** The engine copied the setting into replies, which have no replica to try.
- **Fix.** The setting applies only to sends, calls and probes.
- **Cost.** None.
- **Tests.** `reply_of_a_fail_fast_endpoint_outlasts_an_outage` in `crates/tframe-proto/src/engine/tests/cancellation.rs`.
