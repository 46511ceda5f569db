# A pending echo request doubled a stream's stall timeout

- **Found by** the fault simulator: `tframe faults` seed 23070695.
- **Symptom.** On kernel TCP, a sequence number was corrupted under a valid checksum, and the receiver lost the record boundaries. The stream was replaced after 1.02 s instead of about 0.66 s.
- **Cause,** from the packets and the code. The receiver had sent an urgent token just before. Other records arrived after it, and the echo did not. While a request is pending, `Lease::request_echo` starts no other. After 500 ms, `check_liveness` accepted those records as a sign of life, sent a new token and waited 500 ms more.
- **Failed attempt.** Comparing a [partial chunk's length](corrupted-length-hides-stall.md) with its record's did not change the seed, and was not kept.
- **Fix.** A request that other input has followed is repeated after 200 ms of silence, so a path ends at most 700 ms after its last input. That costs one token, and only while an echo is missing.
- **Test.** `stream_that_breaks_during_an_echo_request_is_replaced_within_a_second` in `crates/tframe-proto/src/session/repair.rs` forces the order of events, because the seed stopped showing the bug when the dial ports changed.
