# Stalls and refusals in the history check

The model-written history check flagged stalls, `backpressure` failures and an ignored cancellation when its six processes shared three cores. A model-run test traced each kind, in 32 runs with 86 million sends and 4,047 faults. None had a loss, duplicate, corruption or false outcome.

| Kind | Cause | Evidence |
| --- | --- | --- |
| Stalls | Too little CPU: the load alone takes 94% of three cores | The cores were at most 3% idle during each of 2,883 stalls. Two cores stall without any fault. Three runs on five cores, and four at lower rates, had none |
| `backpressure` | Overload refusals, which the check accepts from `send` but not as an outcome | 82% of the refused short sends fell in an injected loss of 30%. Loss alone gave 2,966 on three cores, and none on five |
| Ignored cancellation | [A bug](bugs/cancellation-misses-rerouted-send.md) | |
