# Some routes do not apply to a flow

**Found by** a model-run test of the host policy fixes. In each case kernel TCP obeyed the route, and all framed messages took the default one.

| Route | Cause | State |
|---|---|---|
| A mark gets a null or local route under a live flow | Routes to `lo` were left to the handshake | Fixed: they count as denials, so a new one ends the flow |
| An IPv4 route with `tos`, where the firewall sets the DSCP | Only rules are searched for traffic classes | Open. Finding one takes a dump of all routes at each bind, or seven more queries per handshake and per flow at each change |
| A later `prohibit` of an address that the host translates | A flow knows only the translated address | Open. Every endpoint would have to follow every route on its rules' thread too |
| A later rule that denies the peer's packets, ahead of the local table | Only the outgoing route is queried | Open. The query needs the interface on which the flow's packets arrive, which no device reports |

The last two apply to new connections, and so after `reconnect_all`. No fix of the open cases was built.

**Cost.** On a host with a transparent proxy's rule, a change of the rules on marks replaces each flow once.

**Test.** `test_new_denial_applies_to_an_existing_flow[*-mark_local_route]` in `checker/tests/test_routing_policy.py`. `test_route_that_no_rule_reveals_applies_to_a_flow` is an expected failure.
