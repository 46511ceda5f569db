# An endpoint reset the connections of its port's previous server

**Found by** a model-run test of host policy. A client without timestamps and window scaling got `ECONNRESET` at its first request.

**Cause.** The engine answered every unknown segment whose window has the tag's marker with a RST.

**Fix.** Without framed timestamps, a segment with payload gets a RST only if its window is exactly that of slot 0 and its payload is a whole number
of records. An empty segment with PSH still does, unless it is an ordinary FIN.

**Alternatives.** Asking the kernel for the socket would miss masqueraded connections, and asking conntrack needs `CAP_NET_ADMIN` after the bind.
Neither was built.

**Cost.** Without timestamps, the tagged segments of a forgotten flow get no RST; its next record does.

**Test.** `test_connection_of_the_ports_previous_server_continues` in `checker/tests/test_other_traffic.py`.
