# A peer could remove its identity, and `--backend` was open to every host by default

- **Found by** a model-run test of the proxy, whose peer sent `connection: content-type, tframe-peer-address` and reached a backend's other HTTP handlers without an identity; and a review of the defaults.
- **Cause.** hyper removes every field that `connection` names, after the proxy's checks. Only the first `content-type` was checked, and `host` passed. Nothing checked `--bind`.
- **Fix.** `h2` removes nothing, and the proxy drops the connection-specific fields and `host` itself. Every content type must be gRPC. A `--bind` that is not loopback needs required TLS, `allowed_subnets` or `--allow-remote-peers`. That is not `--allow-remote-clients`, which existing command lines have for another reason.
- **Test.** `peer_cannot_change_what_the_backend_routes_by`, `test_backend_is_opened_to_other_hosts_only_on_purpose`.
