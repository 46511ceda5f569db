# A flow's conntrack entry admitted a later connection

**Found by** a model-run test of host policy. After a `reject` rule and `reconnect`, the ninth dial reused the flow's 4-tuple and counted as
established; 98 of 100 messages were delivered.

**Cause.** The packet that verifies a stale neighbour passes the IP layer, and the tracker picks the flow up again. Nothing ended that entry.

**Fix.** When a flow ends, and at `reconnect_all` before the peer's RST, the endpoint sends its own host a FIN and a RST in the peer's name, as at the
handshake. The initiator adds a RST of its own, because an entry that the peer has reset is reopened only by the side that sent the last RST. This
also covers routes with `encap`, and the input chain's copies without `CAP_BPF`.

**Cost.** Up to three packets on loopback per ended flow, on a host that tracks connections.

**Test.** `test_entry_that_the_tracker_picked_up_admits_no_later_connection` in `checker/tests/test_routing_policy.py`. Before the fix, the entry
stayed ESTABLISHED when the server ended the flow.

**Remains.** The admission itself did not repeat when the fix was made: on Linux 7.3, 3 of 3 runs of the original case delivered nothing without the
fix. The `client` cases of the test pass without the fix too. So only the end of the entry is shown by a test.
