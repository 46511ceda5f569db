# An issuer without `keyCertSign` is accepted

- **Found by** a model-run test of cases that users of other TLS and gRPC software have reported. `openssl verify` refuses the chain.
- **Cause.** rustls-webpki ignores `keyUsage`.
- **Fix.** Both verifiers pass webpki only the intermediates that may issue, and the same rule selects the roots. Each intermediate is parsed once more in a handshake.
- **Test.** `issuer_needs_key_cert_sign_in_any_key_usage`.
