# An attached endpoint does not frame behind an input chain that ends in a reset

Open.

**Found by** a model-run test of host policy. The chain accepted established and new connections, and then had `reject with tcp reset`. All 60 messages used kernel TCP, and none failed. An embedded endpoint framed.

**Cause.** The daemon's device has no tcx bypass, even with `CAP_BPF`, because it serves every port of its address. So the chain sees an INVALID copy of each framed packet, and resets the flow.

**Not built.** A bypass that matches only the table of flows. A flow enters that table after its handshake, whose framed packets the chain would still reset, so the program needs a table of the clients' ports.

**Avoiding it.** Put `ct state invalid drop` before the rule.

**Test.** `test_attached_endpoint_frames_behind_a_rule_that_resets` in `checker/tests/test_host_firewall.py` is an expected failure.
