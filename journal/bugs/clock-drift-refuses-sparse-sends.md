# Clock drift refused a sparse sender's short timeouts

- **Found by** a model-run test with a scaled clock. aa69945 has it too.
- **Symptom.** The receiver's clock was 2,000 ppm fast, and the sender sent every 2 s. Later sends with a 20 ms timeout all failed as `backpressure` at the idle receiver.
- **Cause.** An echo's lower bound on the offset between the clocks is too low by 2% of its token's holding time, 40 ms here. So the estimate lagged by that much, and a message that had expired by the estimate was refused without asking for an echo.
- **Fix.** The lease keeps the offset's uncertainty: the apparent delay of the last token or echo, but at most 4% of the time since the last echo but one. A message that has expired by less than that is held for echoes, of which two remove the uncertainty. An announcement gets that much more time. Dense traffic has almost none, so an overload's refusals do not wait.
- **Cost.** Up to two round trips for a message after a silence that appears to have expired. Holding those that had used half of their timeout too was [a regression](periodic-poller-misses-short-timeouts.md).
- **Test.** `drift_during_sparse_sends_fails_no_short_timeout`. Its first version passed without the fix: short timeouts from the start cause echoes that keep the offset exact.
