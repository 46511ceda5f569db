# NAT rebindings during one long message cause a fallback (partly open)

- **Found by** a model-run test of the fixes to fallback.
- **Symptom.** A NAT's table was flushed twice, 0.5 or 2 s apart, during a 4 MiB message at 10 Mb/s. The pair fell back in 4 of 4 runs. No message failed, and framing resumed after 3.5 s.
- **Cause.** A regression of [the fix for late blocks](bug-late-block-never-falls-back.md), before which 0 of 3 runs fell back. The second loss during one message counted as a block, whatever its cause.
- **Fix.** The second loss counts only if both flows delivered the same number of bytes, within an eighth, and the second was not reset as unknown. Otherwise the third counts.
- **Rejected on paper.** Always requiring a third loss: three stalls take 1.2 s, so a limit on bytes would miss the fallback's second.
- **Cost.** A late block that depends on time, or that resets, restarts the message once more.
- **Still open.** Three rebindings during one message look like such a block, and two at the same byte look like a limit. Ignoring them would fail the message behind a real block.
- **Tests.** `test_two_rebindings_during_a_long_message_cause_no_fallback` in `checker/tests/test_needless_fallback.py`, and `two_restarts_of_a_long_message_are_a_block_only_if_both_flows_stall_at_one_point` in `crates/tframe-proto/src/connection/dialer/tests.rs`. `three_rebindings_during_a_long_message_cause_no_fallback` there is an expected failure.
