# A killed caller was noticed only at the idle keepalive (fixed)

- **Found by** one failure of `caller_that_ends_without_a_shutdown_has_its_request_cancelled`, after 12.5 s.
- **Cause.** A server shortened its keepalive for open requests only at a timer, and relied on the timer of the request's receipt. If that receipt left at once with another frame, such as an echo on kernel TCP, no timer followed.
- **Fix.** Each transmission updates the keepalive too.
- **Test.** `request_whose_receipt_left_with_an_echo_is_cancelled_within_a_second` calls at each of the caller's timers. Without the fix, the fifth fails.
