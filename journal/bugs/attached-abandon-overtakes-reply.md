# `abandon_request` failed an answered call of an attached server

- **Found by** a model-run test of the library.
- **Symptom.** 50 of 50 calls failed as `reply_failed` when a reply of 2,000 bytes preceded `abandon_request`, as with a scope guard or a handler's late panic.
- **Cause.** A long submission waits in the daemon for its payload, and only three kinds of command waited behind it.
- **Fix.** `attached/order.rs` gives each command its subjects: a send's tag, and a request. A command follows the last waiting one that shares a subject, and passes all others. A cancellation therefore no longer waits for unrelated payloads either.
- **Test.** `abandoned_request_fails_its_call_unless_it_is_answered` in `crates/tframe-daemon/tests/back_ends/`, which now has a long reply.
