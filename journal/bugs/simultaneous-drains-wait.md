# Endpoints that drained at once waited for each other

- **Found by** a model-run test of random restarts, as a lead.
- **Symptom.** Drains lasted until their sends timed out.
- **Cause.** Each endpoint had a send for the other and no session, and answered the hello of the other with *retry*.
- **Fix.** A draining initiator sets feature bit 1 in its hello, and a draining responder admits it. That also ends longer cycles. Version 3 ignores the bit.
- **Test.** `endpoints_that_drain_at_once_do_not_wait_for_each_other` in `crates/tframe-proto/src/engine/tests/drain_waits.rs`.
