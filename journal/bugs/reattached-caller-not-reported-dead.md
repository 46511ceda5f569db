# A server kept the request of a caller whose daemon had restarted

- **Found by** a model-run test of the library.
- **Symptom.** On kernel TCP and with a default name, the request was cancelled after 30 s instead of 1 s.
- **Cause.** The server's dial reached the caller's next engine, which states its process's start. It therefore looked like an endpoint that had run beside the caller, and the server waited for the caller's return.
- **Fix.** A later engine of the same process never counts as concurrent. Its incarnation shows both facts.
- **Test.** `server_cancels_the_request_of_a_caller_that_has_attached_again` in `crates/tframe-daemon/tests/attached.rs`.
