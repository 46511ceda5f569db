# A conntrack zone keeps a handshake's entry established

Fixed for IPv4, and open for IPv6.

**Found by** a model's reading of the code, and then reproduced. The server's host put the packets of its interface in zone 5. After a new `drop` rule and `reconnect`, a kernel connection with the flow's ports was accepted as established; in zone 0 it was dropped. The client's own redials delivered none of 400 messages in 8 s, in one run.

**Cause.** The FIN and RST that end the entry pass through `lo`, so a rule on the interface puts them in another zone.

**Fix.** `SO_ORIGINAL_DST` searches only zone 0, so its failure shows that the host may have others. The endpoint then also sends both packets on the flow's interface, with the route of 224.0.0.1 and a time to live of 0. The kernel discards them after the output chain. Their checksums are wrong, so a `reject` rule sends the peer nothing. Unlike ctnetlink, this needs no capability and no scan of the table.

**Cost.** One system call per handshake, and five more on a host with zones or `notrack`.

**Open.** IPv6 discards only packets whose own destination is multicast. A build routed them to a reserved link-local address that no neighbour has. That closed the entry, but when the resolution failed, the host sent the peer two ICMPv6 errors about the live flow. A middlebox may end the flow for those, and hosts with `notrack` would send them too, so it was not kept.

**Avoiding it.** Assign zones by address, or run `conntrack -D -s PEER` after adding a rule.

**Test.** `test_handshake_leaves_no_established_entry` in `checker/tests/test_host_firewall.py`. `test_handshake_leaves_no_established_entry_on_either_host[ip6-5]` is an expected failure.
