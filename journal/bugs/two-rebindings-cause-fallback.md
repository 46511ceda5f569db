# NAT rebindings during one long message cause a fallback (partly open)

- **Found by** a model-run test of the fixes to fallback.
- **Symptom.** A NAT's table was flushed twice, 0.5 or 2 s apart, during a 4 MiB message at 10 Mb/s. The pair fell back in 4 of 4 runs. No message failed, and framing resumed after 3.5 s.
- **Cause.** A regression of [the fix for late blocks](late-block-never-falls-back.md), before which 0 of 3 runs fell back. The second loss during one message counted as a block, whatever its cause.
- **Fix.** A flow that has received for 400 ms counts only if it delivered the same bytes as the one before it, within an eighth, or if it is the fifth. A briefer one also counts if it delivered more, or is the third, because only then can the fallback still take under a second. Flushes after 0.7, 2.5 and 1.4 s caused no fallback in 3 of 3 runs.
- **First attempt.** Brief flows needed the same bytes too. A model-run test then spent a limit on packets on short messages, and the fallback took 1.33 s instead of 0.87 s.
- **Second attempt.** Every flow had the rule for brief ones. Any three rebindings then caused a fallback, and so did two if the second flow delivered more.
- **Cost.** A late block that resets restarts the message once more. So does a limit on packets or time that a replacement needs over 400 ms to reach.
- **Tests.** `test_two_rebindings_during_a_long_message_cause_no_fallback` in `checker/tests/test_needless_fallback.py`; `three_rebindings_during_a_long_message_cause_no_fallback` and `late_blocks_on_a_slow_link_cause_a_fallback` in `crates/tframe-proto/src/connection/dialer/tests.rs`.

## What remains

Rebindings that end two flows after the same bytes still cause a fallback, as can those that are under 0.8 s apart. `periodic_rebindings_during_a_long_message_cause_no_fallback` is the expected failure.

Take a firewall that drops each flow after n bytes, and a NAT that forgets each flow at that byte. The endpoints receive the same packets on those flows and on every new connection, and the first run must fall back. Only a kernel connection that was kept open beside the flow would differ, and it would be a second firewall entry.
