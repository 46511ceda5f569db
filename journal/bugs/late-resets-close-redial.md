# A reset flow's late RSTs broke its replacement, and prevented the fallback

- **Found by** a model-run test of the fixes to fallback.
- **Symptom.** A firewall reset each flow after 2.75 MB. At 10 Mb/s, a 4 MiB send timed out after 30 s in 2 of 3 runs. At 20 Mb/s it took 9 to 19 s.
- **Cause.** Up to 70 ms of the flow's packets were still queued, and each caused another RST. The redial reused the 4-tuple after at most 20 ms, while those RSTs were in flight, and the firewall then dropped its ACK. That handshake stalled for 500 ms, which looked like an outage and erased the [evidence of a late block](late-block-never-falls-back.md).
- **Fix.** After a RST without ACK, the wait of two round trips is limited to 100 ms instead of 20. The send then took 5.6 and 4.5 s, in one run each.
- **Cost.** Above a round trip of 10 ms, that redial starts up to 80 ms later. A queue of over 100 ms was not tested.
- **Not reproduced.** With a firewall that drops, or from the responder, all of 14 runs took under 9 s before the fix. The message is transferred up to three times before it succeeds, so its timeout must allow for that.
- **Test.** `redial_after_a_reset_waits_for_the_queued_packets_of_the_flow` in `crates/tframe-proto/src/connection/dialer/tests.rs`.
