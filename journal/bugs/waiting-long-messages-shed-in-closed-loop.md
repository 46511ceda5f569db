# A constant backlog counts as shrinking

**Found by** a model-run test of the core. In a closed loop whose messages needed 2.3 s of their 20 s, 807 of 58,054 failed as `backpressure`.

**Cause.** Recent messages pass a backlog that is below its peak. A closed loop peaks at its start and then stays constant, so recent messages passed the old ones until it was too late for those.

**Fix.** They pass only within 0.4 s of the backlog's last new minimum. Queues of short messages have the same rule.

**Cost.** None measured.

**Test.** `a_constant_backlog_below_its_peak_is_served_in_order`, in virtual time.
