# A conntrack zone kept a handshake's entry established

**Found by** a model's reading of the code, and then reproduced. The server's host put the packets of its interface in zone 5. After a new `drop` rule and `reconnect`, a kernel connection with the flow's ports was accepted as established; in zone 0 it was dropped. The client's own redials delivered none of 400 messages in 8 s, in one run.

**Cause.** The FIN and RST that end the entry pass through `lo`, so a rule on the interface puts them in another zone.

**Fix.** `SO_ORIGINAL_DST` searches only zone 0, so its failure shows that the host may have others. The endpoint then also sends both packets on the flow's interface, with the route of 224.0.0.1 and a time to live of 0. The kernel discards them after the output chain. Their checksums are wrong, so a `reject` rule sends the peer nothing. Unlike ctnetlink, this needs no capability and no scan of the table.

**Failed attempt for IPv6.** `ip6_finish_output2` discards only packets whose own destination is multicast. A build routed both packets to a reserved link-local address that no neighbour has. That closed the entry, but when the resolution failed, the host sent their source, the peer, two ICMPv6 errors about the live flow.

**Fix for IPv6.** The packets take that route in the endpoint's own name, so the errors stay on the host. An interface without neighbour resolution transmits them, so they have IP version 0, which the tracker ignores and every receiver discards.

**Cost.** One system call per handshake, and up to five more on a host with zones or `notrack`. With IPv6, such a host sends one neighbour solicitation per second until 3 s after its last handshake. On a tunnel, the next hop counts two header errors per handshake instead.

**Test.** `test_handshake_leaves_no_established_entry` and `test_handshake_leaves_no_established_entry_on_either_host` in `checker/tests/test_host_firewall.py`, and the zone cases of `test_flow_leaves_no_entry_that_admits_a_later_connection`.
