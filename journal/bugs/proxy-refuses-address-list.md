# The proxy refused the authority of a grpcio channel with several addresses

- **Found by** a model-run review of reports on other proxies. Every RPC of the target `ipv4:A,B` failed as `INTERNAL`.
- **Cause.** `h2` resets a stream whose authority has two colons. [The filter](proxy-refuses-escaped-authority.md) covered only `%`, and only Unix sockets.
- **Fix.** It covers TCP too, and replaces all punctuation.
- **Test.** `test_grpcio_client_uses_a_list_of_addresses_with_its_default_authority`.
