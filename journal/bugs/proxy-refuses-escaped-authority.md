# The proxy refuses grpcio's default authority on a Unix socket

**Open.** Test: `test_grpcio_client_uses_a_unix_socket_with_its_default_authority` in `interop/proxy`.

Every RPC of grpcio 1.86 to `--listen unix:PATH` fails as `INTERNAL`, after a reset with `PROTOCOL_ERROR`. The client
sends the percent-encoded path as `:authority`. `h2` parses that with `http::uri::Authority`, which allows `%` only in
user information and in IPv6 zones, and resets the stream before the proxy sees it. Loopback TCP and `--backend unix:PATH`
are not affected, and the channel option `grpc.default_authority=localhost` avoids it.

The proxy ignores the authority, but `h2` has no option to skip the check. A fix here would have to decode and encode
every HPACK block in front of `h2`. The right fix is in `h2` or `http`.
