# At a small MTU, short messages wait for a stalled long one (open)

- **Found by** a model-run test of `pipe` at small MTUs.
- **Symptom.** At an MTU of 1,000, a router drops the tagged segments of a 4 MB message for 300 ms. Messages of 1,000 bytes wait until the loss ends (a median of 128 to 145 ms, in 3 of 3 runs). The median is 1 ms at an MTU of 1,100, or for 800 bytes. No message fails. aa69945 has the bug too.
- **Cause.** Read in the code: `Outbox::build_body` makes a `Body::Long` of any message that exceeds one record, and its chunks need room in the window of `Class::Long`.
- **Not tried.** Sending the chunks of messages of up to 1,024 bytes in the short class.
- **Test.** `stalled_long_message_delays_no_short_one_at_an_mtu_of_1000` in `crates/tframe-proto/src/engine/tests/messages.rs` is an expected failure.
