# IPsec's default policy was ignored

**Found by** a model-run test of host policy. After `ip xfrm policy setdefault out block`, all 40 messages were delivered in clear text.

**Cause.** The copy of the policies had no defaults, and a flush did not count as a change.

**Fix.** Each dump also requests the defaults, and `XFRM_MSG_GETDEFAULT`, which `xfrm_notify_userpolicy` sends to the policy group, updates them. A
packet that matches no policy gets its direction's default.

**Cost.** None.

**Test.** `test_new_denial_applies_to_an_existing_flow[*-ipsec_default]` and `[*-ipsec_deleted_exemption]` in `checker/tests/test_routing_policy.py`.
