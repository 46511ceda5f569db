# Replies to paused callers block other sends

**Found by** a model-run test of the core. With 64 replies of 4 MiB waiting for each of two paused callers, a server's long sends to a healthy peer were all refused.

**Cause.** Replies could use twice the limits, but counted in the total that other sends compared with the single limit.

**Fix.** `SendUsage` counts replies apart from other sends.

**Cost.** Both budgets can be full at once, so an engine can hold three times the configured send limits instead of twice.

**Test.** `replies_and_other_sends_have_separate_budgets`.
