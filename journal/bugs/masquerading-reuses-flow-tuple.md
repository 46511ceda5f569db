# Masquerading can give a connection the ports of a live flow

Open.

**Found by** a model's reading of the code, and then reproduced. A container connected to a flow's server from a source port equal to the flow's dial port, and its host kept that port. The flow broke: in one run, 326 of 5,216 messages used kernel TCP, and none failed.

**Cause.** The host's NAT avoids only the 4-tuples in its conntrack table, and the handshake ends the flow's entry.

**Rejected by reasoning.** An established entry would admit a later connection past a new firewall rule, also after SIGKILL. A closed one lasts 10 s, and NAT may take over its tuple.

**Avoiding it.** Masquerade to ports outside `net.ipv4.ip_local_port_range`.

**Test.** `test_masqueraded_connection_does_not_get_the_ports_of_a_flow` in `checker/tests/test_other_traffic.py` is an expected failure.
