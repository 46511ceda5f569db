# On a host that translates source ports, each second SYN took a firewall entry

- **Found by** a model-run test of [the second SYN](attached-syn-reset-out-of-window.md), which had caused it.
- **Symptom.** A host dropped an attached endpoint's loopback packets and randomized source ports. Dials to 10 dead peers left 20 half-open entries.
- **Cause.** The daemon reads an unanswered dial's sequence number from a second SYN to the peer. That SYN replaced the first one's mapping, so no RST had the first one's port.
- **Fix** (68c398b). Once a device has captured a SYN with a translated port, it sends no further second SYN.
- **Cost.** The RST then has sequence number 0, which is [an open bug](attached-syn-reset-out-of-window.md).
- **Test.** `test_daemon_stops_its_second_syns_on_a_host_that_translates_ports` in `checker/tests/test_daemon_isolation.py`.
