# A live flow ignored a routing rule that denies its incoming packets

**Found by** a model-run test of host policy. The local table's rule was not the first, and `from PEER prohibit` was added before it. All 40 messages were delivered, and none on kernel TCP.

**Cause.** Only the outgoing route was queried.

**Fix.** If any rule precedes the local table, the input route is queried too, and a denial that is new since the handshake ends the flow. The kernel then judges the redial. No device reports where a packet arrived, so the query names the interface of the outgoing route, and the manual says so.

**Cost.** On such hosts, two queries per handshake, and per flow at each change of a route.

**Test.** `test_rule_that_denies_incoming_packets_applies_to_a_flow` and `test_only_the_denied_flow_ends_at_a_rule_before_the_local_table` in `checker/tests/test_routing_policy.py`.
