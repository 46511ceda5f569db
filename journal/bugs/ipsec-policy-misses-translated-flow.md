# An IPsec policy missed a translated flow

**Found by** a model-run test of host policy. A new block policy for a service address left all 40 messages framed.

**Cause.** A flow knows only its translated addresses, and the host's use of IPsec was read only at the handshake.

**Fix.** A flow records that it was translated. Once the host has any policy, such flows end, and the handshakes in progress are repeated.

**Cost.** None beyond the documented fallback.

**Test.** `test_new_denial_applies_to_an_existing_flow[*-ipsec_before_translation]` in `checker/tests/test_routing_policy.py`.
