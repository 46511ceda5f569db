# Some routes did not apply to a flow

**Found by** a model-run test of the host policy fixes. In each case kernel TCP obeyed the route, and all framed messages took the default one.

| Route | Cause | Fix |
|---|---|---|
| A mark gets a null or local route under a live flow | Routes to `lo` were left to the handshake | They count as denials, so a new one ends the flow |
| An IPv4 route with `tos`, where the firewall sets the DSCP | Only rules were searched for traffic classes | The bind dumps the routes, decodes only those with a `tos`, and treats each value as a rule. A filtered socket reports later ones |
| A later `prohibit` of an address that the host translates | A flow knew only the translated address | It keeps its socket's peer, and ends if only that has no route. An endpoint follows all route changes from its first translated flow |

Querying all seven `tos` values instead would have kept every translated connection on kernel TCP.

**Cost.** With 200,000 routes, a process was ready after 0.47 to 0.52 s instead of 0.36 to 0.41. On a host with a transparent proxy's rule, a change of the rules on marks replaces each flow once.

**Test.** In `checker/tests/test_routing_policy.py`: `test_new_denial_applies_to_an_existing_flow[*-mark_local_route]`, `test_route_that_no_rule_reveals_applies_to_a_flow` and `test_route_with_tos_keeps_a_new_connection_in_the_kernel`.
