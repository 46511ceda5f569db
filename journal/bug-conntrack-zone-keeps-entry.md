# A conntrack zone keeps a handshake's entry established

Open.

**Found by** a model's reading of the code, and then reproduced. The server's host put the packets of its interface in zone 5. After a new `drop` rule and `reconnect`, a kernel connection with the flow's ports was accepted as established; in zone 0 it was dropped. The client's own redials delivered none of 400 messages in 8 s, in one run.

**Cause.** The FIN and RST that end the entry pass through `lo`, so a rule on the interface puts them in another zone.

**Rejected by reasoning.** Sending them through the real interface would also end the flow's entry in the next firewall. Deleting the entry through ctnetlink needs `CAP_NET_ADMIN` for every connection, and a scan of the table, since the zone is unknown.

**Avoiding it.** Assign zones by address, or run `conntrack -D -s PEER` after adding a rule.

**Test.** `test_handshake_leaves_no_established_entry[5]` in `checker/tests/test_host_firewall.py` is an expected failure.
