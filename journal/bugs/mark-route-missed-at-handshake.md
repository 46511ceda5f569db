# The handshake missed routes that a mark selects

**Found by** a model-run test of host policy. All 20 messages took the default route instead of a tunnel route, a route for a translated address, one
selected by DSCP, and one that needs two bits of the mark.

**Cause.** A route with `encap` counted as no route, only the socket's address was queried, rules on `tos` were ignored, and each rule's mark was
tried alone.

**Fix.** A query distinguishes no route, a neighbour and an encapsulation. Marks and DSCPs are partitioned into the classes that the rules treat
alike, and each class is queried. A translated connection stays on kernel TCP if any rule tests one of them. So does every connection if a rule tests
the IPv6 flow label.

**Cost.** On a host with a rule on marks, connections that the host translates are no longer framed.

**Test.** `test_connection_that_can_take_another_route_stays_in_the_kernel` in `checker/tests/test_routing_policy.py`, on IPv4 and IPv6, and
`every_combination_of_results_has_one_class`.
