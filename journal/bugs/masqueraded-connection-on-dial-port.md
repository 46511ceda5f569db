# An endpoint broke connections that its host masquerades

**Found by** a model-run test of host policy. A container's connection whose source port equalled a dial port hung with `CAP_BPF`, and was reset
without it.

**Cause.** The tcx and XDP programs and the engine run before the host's NAT, and took every segment to their ports whose window looks like a tag for
a framed one.

**Fix.** The programs take a segment only if it has the framed order of timestamps or is in the table of flows, which every such device now has. For
the RST, see [previous-server-connection-reset](previous-server-connection-reset.md).

**Cost.** Without timestamps, a flow's segments also enter the IP layer until it is bound to a session. Each flow updates the table twice.

**Test.** `test_connection_that_is_masqueraded_on_a_port_continues` in `checker/tests/test_other_traffic.py`, and
`segments_of_unknown_flows_without_framed_timestamps_reach_the_ip_layer`.
