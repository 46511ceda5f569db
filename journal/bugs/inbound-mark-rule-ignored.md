# A live flow ignored an input routing rule on a mark

**Found by** a model-run test of [the fix for input rules](inbound-rule-ignored-by-live-flow.md). The prerouting chain marked the port's packets, and `fwmark 5 iif host0 prohibit` was added before the local table. All 20 messages passed, and none on kernel TCP.

**Cause.** The input route was queried only without a mark.

**Fix.** It is queried for each class of marks and DSCPs, as the output route is.

**Cost.** Twice the queries on a host with rules before the local table.

**Test.** `test_rule_that_denies_a_mark_of_incoming_packets_applies_to_a_flow` in `checker/tests/test_routing_policy.py`.
