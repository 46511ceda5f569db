# The proxy refused grpcio's default authority on a Unix socket

**Fixed.** Test: `test_grpcio_client_uses_a_unix_socket_with_its_default_authority` in `interop/proxy`.

Every RPC of grpcio 1.86 to `--listen unix:PATH` fails as `INTERNAL`, after a reset with `PROTOCOL_ERROR`. The client
sends the percent-encoded path as `:authority`. `h2` parses that with `http::uri::Authority`, which allows `%` only in
user information and in IPv6 zones, and resets the stream before the proxy sees it. Loopback TCP and `--backend unix:PATH`
are not affected, and the channel option `grpc.default_authority=localhost` avoids it.

The proxy ignores the authority, but `h2` has no option to skip the check. So the proxy follows the frames and HPACK representations of a Unix
socket as it reads them, and replaces each `%` of an authority with `_`. That changes no length, so it needs neither the dynamic table nor an encoder.
The C core sends the authority without Huffman coding; a client that used it would still be refused. The filter can go once `http` accepts RFC 3986's percent-encoded host names.
