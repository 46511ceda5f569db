# A long message with a short timeout was refused by an idle receiver

- **Found by** a tester, minutes after 477d99ea, which caused it. No release had it.
- **How it showed.** An idle `Endpoint` or `Handler` refused 239 of 240 long messages with a timeout under about 23 ms as `backpressure`.
- **Cause.** The dispatch between two packets took the lease clock for the current time. That clock is an upper bound, 20 ms ahead, so the message seemed late.
- **Fix.** That dispatch reads the exact clock, as the last check of a reply does.
- **Test.** `long_request_with_a_short_timeout_is_dispatched_despite_a_coarse_clock`.
