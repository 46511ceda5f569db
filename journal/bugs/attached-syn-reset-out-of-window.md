# The RST that withdrew an attached endpoint's SYN was out of the window

[The fix for repair mode](client-socket-in-repair-mode.md) caused it.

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

**Hosts that also rewrite packets** first kept the RST with 0.

| The host | Problem | Fix |
|---|---|---|
| [Sets the hop limit](second-syn-leaves-half-open-entries.md) | The capture recognized the SYN to the peer by its hop limit | An MSS of 88 marks it, which clamping never raises. `tcp_disconnect` clears `TCP_MAXSEG`, so it is set after that; the first attempt set it before |
| Randomizes source ports | A SYN with another sequence number [replaces the first one's mapping](masqueraded-second-syn-takes-entry.md), and a RST ends an unanswered one | A RST with 0 goes first, and its capture shows the first mapping. The RST with the right number then has those addresses |

A device learns of such a translation from its first second SYN, so that one dial's entry still stays until its timeout. Asking ctnetlink for the mapping would avoid this, but misses other zones, and leaves no RST that passes a chain which drops INVALID packets.

**Test.** `test_reset_that_withdraws_a_clients_syn_is_in_the_window` and `test_resets_withdraw_a_clients_syns_on_a_host_that_translates_ports` in `checker/tests/test_daemon_isolation.py`, and `reset_of_a_shared_socket_has_the_next_sequence_number_of_its_own_connection`. `test_daemon_reads_no_sequence_number_in_repair_mode` took the 0 as its evidence, and now traces the daemon's system calls.
