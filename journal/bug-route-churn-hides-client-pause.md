# A recent route change hid an attached client's pause

**Found by** a model-run test of [the detection of pauses](bug-unrelated-route-change-holds-messages.md). If any route had changed within 100 ms of its resumption, a client delivered 69 to 82 of 100 messages past a `prohibit` that was 2 s old.

**Cause.** The engine measured its lateness from the latest change.

**Fix.** It measures from the first change that it has not seen, among the last 512, or from its overdue slice.

**Cost.** 8 KiB per endpoint.

**Open.** If the first change is within 100 ms of the resumption, only one slice of flows is compared before messages leave, as for a running sender. The test's `attached_late_change` case is an expected failure. Holding after every suspension was not built: an idle client's engine is suspended too.

**Test.** `test_paused_sender_applies_a_new_rule_to_all_its_flows[attached]` in `checker/tests/test_routing_policy.py`.
