# One lost path ended a drain

- **Found by** a model-run test of the operator's tools, on real processes.
- **Symptom.** A draining receiver with 600 queued messages lost its connection once, and exited with status 0 within 2 s. Over 400 sends failed as `unknown`.
- **Cause.** A session counted as busy only if it had a path or outgoing messages. Draining, eviction, forgetting and dialling each had such a test.
- **Fix.** `engine/data/open_work.rs` defines open work once. It includes held messages, and received ones without a receipt, refusal or reply, until their sender's deadline. A session whose path ended without an orderly close is *interrupted*: its peer may have messages that never arrived. A drain dials such peers and waits for them.
- **Cost.** A peer whose host died at most 10 s before the drain, or during it, makes the drain last its whole timeout. A refused dial ends the wait.
- **Test.** `drain_resumes_a_session_with_queued_messages` in `crates/tframe-proto/src/engine/tests/open_work.rs`.
- **Changed test.** `reply_is_refused_once_the_endpoint_is_closed` used this bug to close its endpoint with a request open. The drain's deadline now passes instead, and its assertions are the same.
