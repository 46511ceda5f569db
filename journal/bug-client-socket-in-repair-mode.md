# The daemon put a client's socket in repair mode

**Found by** a model-run test of the daemon. An unprivileged client read `TCP_REPAIR` = 1 on a socket whose dial the daemon abandoned.

**Cause.** Only repair mode discloses the sequence number for the RST that withdraws a SYN, and the daemon enabled it on a shared socket.

**Fix.** A shared socket's RST has sequence number 0. Its source is the endpoint's address, not the one that the client has bound the socket to since.

**Cost.** A firewall that drops out-of-window RSTs keeps the half-open entries of an attached endpoint until they time out, as for an embedded one
without `CAP_NET_ADMIN`. Linux's tracker accepts 0.

**Test.** `test_daemon_reads_no_sequence_number_in_repair_mode` in `checker/tests/test_daemon_isolation.py`.
