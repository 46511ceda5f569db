# Raw sockets bypassed routing rules on ports

**Found by** a model-run test of host policy. With a rule on the protocol and port, all 40 messages passed a `prohibit`, and took the default route
once the private gateway's neighbour entry was gone.

**Cause.** A packet without a usable next hop goes through a raw socket, which the kernel routes as protocol 255 with ports 0.

**Fix.** If a rule tests the protocol or a port, a raw packet is addressed to the destination or to the flow's gateway, whichever has the flow's
route, and is dropped if neither has. A query cannot state protocol 255, and on IPv4 defaults to UDP, so it states whichever of TCP, UDP and ICMP no
rule names. Probes and resets follow the same logic.

**Cost.** A pair whose tunnel is selected by such a rule, and has no gateway, uses kernel TCP.

**Test.** `test_packet_that_resolves_a_neighbour_follows_a_rule_on_ports` and `test_new_denial_applies_to_an_existing_flow[*-port_rule]` in
`checker/tests/test_routing_policy.py`; for GRE, `checker/tests/test_guest_routing.py`.
