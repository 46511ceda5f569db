# A draining endpoint refused a peer that it waited for

- **Found by** a model-run test of the operator's tools, on real processes.
- **Symptom.** A client that reconnected during a drain was never readmitted, and about 200 of its 300 messages failed as `unknown`.
- **Cause.** A draining endpoint answered every hello with *retry*, and did not dial.
- **Fix.** Each engine publishes the incarnations that have a path or [open work](drain-ends-early.md), and any engine admits those. New peers still get *retry*.
- **Test.** `drain_resumes_a_session_with_queued_messages` and `draining_endpoint_admits_no_new_session` in `crates/tframe-proto/src/engine/tests/open_work.rs`.
