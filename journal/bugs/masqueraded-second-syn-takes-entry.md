# On a host that translates source ports, each second SYN took a firewall entry

- **Found by** a model-run test of [the second SYN](attached-syn-reset-out-of-window.md), which had caused it.
- **Symptom.** A host dropped an attached endpoint's loopback packets and randomized source ports. Dials to 10 dead peers left 20 half-open entries.
- **Cause.** The daemon reads an unanswered dial's sequence number from a second SYN to the peer. That SYN replaced the first one's mapping, so no RST had the first one's port.
- **First fix** (68c398b). A device that had captured a SYN with a translated port sent no further second SYN. Its RSTs then had sequence number 0.
- **Fix.** It [learns the first mapping](attached-syn-reset-out-of-window.md) before the second SYN.
- **Test.** `test_resets_withdraw_a_clients_syns_on_a_host_that_translates_ports` in `checker/tests/test_daemon_isolation.py`.
