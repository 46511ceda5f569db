# The daemon put a client's socket in repair mode

**Found by** a model-run test of the daemon. An unprivileged client read `TCP_REPAIR` = 1 on a socket whose dial the daemon abandoned.

**Cause.** Only repair mode discloses the sequence number for the RST that withdraws a SYN, and the daemon enabled it on a shared socket.

**Fix.** The daemon never enables it. At first the RST then had sequence number 0, which was [another bug](attached-syn-reset-out-of-window.md). A socket that the client has since bound to another address gets no RST.

**Test.** `test_daemon_reads_no_sequence_number_in_repair_mode` in `checker/tests/test_daemon_isolation.py`.
