# A live flow ignored a new route for its mark

**Found by** a model-run test of host policy. After a route or a blackhole was added to the table of a mark, all 40 messages kept the default route.

**Cause.** Marks were compared only at the handshake.

**Fix.** On a host with rules on marks, DSCPs or users, each change of a rule, route or link makes the engines compare their flows again, one per
pass, and repeat the handshakes in progress. A mark without a route cannot be that of a new connection, so a flow keeps a digest of those marks, and
ends only if they change.

**Cost.** On such a host, one query per class and flow after each change. A new denial of any mark replaces every flow once.

**Test.** `test_flow_ends_when_a_mark_gets_another_route` and `test_flow_outlives_a_change_that_leaves_other_marks_without_a_route` in
`checker/tests/test_routing_policy.py`.
