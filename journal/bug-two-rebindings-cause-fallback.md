# NAT rebindings during one long message cause a fallback (partly open)

- **Found by** a model-run test of the fixes to fallback.
- **Symptom.** A NAT's table was flushed twice, 0.5 or 2 s apart, during a 4 MiB message at 10 Mb/s. The pair fell back in 4 of 4 runs. No message failed, and framing resumed after 3.5 s.
- **Cause.** A regression of [the fix for late blocks](bug-late-block-never-falls-back.md), before which 0 of 3 runs fell back. The second loss during one message counted as a block, whatever its cause.
- **Fix.** The second loss does not count if the first flow delivered over an eighth more bytes, which no limit per flow explains, or if the second was reset as unknown. The third always counts.
- **First attempt.** The second loss counted only if both flows delivered about the same bytes. A model-run test then spent a limit on packets on short messages, and the fallback took 1.33 s instead of 0.87 s.
- **Rejected on paper.** Always requiring a third loss: three stalls take 1.2 s, so a limit on bytes would miss the fallback's second.
- **Cost.** A late block that resets restarts the message once more.
- **Still open.** Three rebindings during one message look like a block, and so do two if the second flow delivers as much as the first. Ignoring them would delay the fallback behind a real block.
- **Tests.** `test_two_rebindings_during_a_long_message_cause_no_fallback` in `checker/tests/test_needless_fallback.py`, and `two_restarts_of_a_long_message_are_a_block_only_if_the_second_flow_delivers_as_much` in `crates/tframe-proto/src/connection/dialer/tests.rs`. `three_rebindings_during_a_long_message_cause_no_fallback` there is an expected failure.
