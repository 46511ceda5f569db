# A handler's reply timed out early

- **Found by** a model-run test of the library, from an earlier lead.
- **Symptom.** A `Handler` worked for 150 ms and replied with a timeout of 100 ms. The reply failed as `timeout` within 0.2 ms, and its call as `reply_failed`.
- **Cause.** `MessageView::reply` counted the timeout from the delivery of the request.
- **Fix.** It reads the clock and adds the elapsed time to the timeout. The engine keeps the time of its pass, which must not advance in the middle of a packet.
- **Cost.** One reading of the clock per reply from a handler. It was not measured.
- **Test.** `reply_timeout_excludes_the_work_of_its_handler` in `crates/tframe-daemon/tests/back_ends.rs`.
