# The RST that withdrew an attached endpoint's SYN was out of the window

Fixed, unless the host drops the client's loopback packets and also rewrites hop limits or source ports. [The fix for repair mode](client-socket-in-repair-mode.md) caused it.

**Found by** a model's comparison of the manual's versions. A firewall that checks a RST's sequence number kept the half-open entries of an attached endpoint's unanswered dials until they timed out.

**Cause.** The daemon read no sequence number from a socket that its client shares, so the RST had 0.

**Fix.** A socket that is disconnected and connected again continues its sequence numbers, plus 2. The daemon connects the socket to port 0 of its own address, and reads that SYN from a packet socket. If the output chain drops it, the daemon connects the socket to the peer again instead, with a hop limit of 1, and withdraws that SYN too. The socket takes outgoing packets only during that call. The client gains no privilege, and gets a RST only for the destination that `SO_PEERNAME` shows. It can clear `O_NONBLOCK`, so the signal that ends a lingering close also ends this `connect`.

| Other design | Why not |
|---|---|
| `TCP_INFO` | It has no sequence number |
| A socket that only the daemon holds | It escapes the rules on the client's user and cgroup |
| Capture the real SYN | The kernel would clone every outgoing packet, and the SYN may wait for its neighbour |
| Read the second SYN from a raw socket | It would depend on the input chain, and arrive later with RPS |

**Cost.** One packet socket per device, whose filter rejects each incoming packet at its second instruction. Each unanswered dial takes a SYN and a RST on the loopback interface, or else to the first hop.

**Open.** If such a host [sets the hop limit](second-syn-leaves-half-open-entries.md), the daemon does not recognize the SYN to the peer. If it randomizes source ports, that SYN [replaces the first one's mapping](masqueraded-second-syn-takes-entry.md), so the daemon stops sending it. In both cases the RST has 0, which Linux accepts. The test's last case is an expected failure.

**Test.** `test_reset_that_withdraws_a_clients_syn_is_in_the_window` in `checker/tests/test_daemon_isolation.py`, and `reset_of_a_shared_socket_has_the_next_sequence_number_of_its_own_connection`. `test_daemon_reads_no_sequence_number_in_repair_mode` took the 0 as its evidence, and now traces the daemon's system calls.
