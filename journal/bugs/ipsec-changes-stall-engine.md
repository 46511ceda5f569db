# Changes among many IPsec policies stalled an engine

**Found by** a model-run test of host policy. With 400 flows, 8,000 policies and a change for the peers' subnet every 20 ms, an embedded sender failed 137 of 150 sends, and an attached one sent 119 on kernel TCP. aa69945 framed all 150.

**Cause.** After each change the engine scanned all policies four times per flow, and sent nothing until it had caught up.

**Fix.** The policies are hashed by their masked addresses and ports, so a search takes one look-up per combination of masks. All 150 sends are framed in both modes.

**Cost.** A hash table entry per policy.

**Test.** `test_changes_among_many_ipsec_policies_fail_no_send` in `checker/tests/test_host_policy.py`, and `few_look_ups_find_the_policies_that_a_scan_finds`.
