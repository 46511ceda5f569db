# The RST that withdraws an attached endpoint's SYN is out of the window

Open. [The fix for repair mode](bug-client-socket-in-repair-mode.md) caused it, and stays because that bug gave a client a privilege.

**Found by** a model's comparison of the manual's versions. A firewall that checks a RST's sequence number keeps the half-open entries of an attached endpoint's unanswered dials until they time out. Linux's tracker frees them.

**Cause.** The daemon reads no sequence number from a socket that its client shares, so the RST has 0.

**Rejected by reasoning.** `TCP_INFO` has no sequence number. A socket that only the daemon holds would escape the rules on the client's user and cgroup. Reading the SYN with a packet socket would run a filter on every packet that the host sends.

**Test.** `test_reset_that_withdraws_a_clients_syn_is_in_the_window` in `checker/tests/test_daemon_isolation.py` is an expected failure. A fix must also replace `test_daemon_reads_no_sequence_number_in_repair_mode`, which takes the 0 as its evidence.
