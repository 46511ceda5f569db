# A rule on recent 4-tuples exhausts the dial ports

- **Found by** a model-run test of deployments.
- **Symptom.** Behind a firewall that drops SYNs on recently used 4-tuples, a pair used kernel TCP from the server's eighth restart until the rule forgot a 4-tuple. No message failed.
- **Cause.** An endpoint had eight dial ports. Each restart used up one, and so did each dial that a starting server asked to retry. A restart also replaced the subflow, which lost the marks of the unanswered ports.
- **Fix.** An endpoint has 32 dial ports, of which dials use 28. Marks outlast the subflow, and a marked port is replaced by the least recently used one.
  If a port gets *retry* and then no answer, the next dial waits for the peer's start delay. That alone gave 14 restarts.
  For the next 130 s, a dial after the peer's exit also waits 408 ms from the first answer to an ephemeral port, so that a restart takes one port.
- **Rejected on paper.** Opening ports on demand needs `CAP_NET_ADMIN` and new device filters at run time.
- **Cost.** An endpoint holds 24 more ports. Embedded it has up to 48 more descriptors; attached it has 24 more, and so has its daemon. The default ephemeral range has room for [2,350 endpoints per address](dial-ports-limit-endpoints-per-address.md) instead of 3,100.
- **Second fix.** Over 20 restarts used up these ports too. [Any port now carries a flow](../dial-ports.md), and the marks and waits above are deleted.
- **Tests.** `test_restarts_cause_no_fallback_behind_a_rule_on_recent_tuples` in `checker/tests/test_needless_fallback.py` has 40 restarts in `checker/run full`. `test_added_port_carries_flows_after_one_handshake_and_is_released` blocks every port that the client has.
