# Unrelated route changes ended every handshake

**Found by** a model-run test of the host policy fixes, which had caused it. On a host with a rule on marks or an IPsec policy, an unrelated change every 80 ms failed all 20 sends if framing was blocked or the round trip was 60 ms.

**Cause.** Each change ended all handshakes, because they had been compared with the previous policy.

**Fix.** Handshakes are compared again, like flows. One that may still turn out to be translated counts as translated; its redial knows the new policy and no longer does.

**Cost.** None.

**Test.** `test_unrelated_change_ends_no_handshake` in `checker/tests/test_routing_policy.py`.
