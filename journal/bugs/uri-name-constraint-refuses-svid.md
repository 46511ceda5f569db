# A valid SVID is refused if its issuer has a name constraint on URIs (open)

- **Found by** a model-run test of connections. `openssl verify` accepts the chain.
- **Cause.** rustls-webpki 0.103 refuses every URI under any constraint on URIs.
- **State.** The error now names that cause. A verifier of tframe's own would be a greater risk than this refusal.
- **Test.** `issuer_may_be_constrained_to_its_trust_domain` is expected to fail.
