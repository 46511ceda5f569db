# `Channel::connect` used only the first address of a name

- **Found by** a model-run review of reports on gRPC libraries. `localhost` was `::1` and `127.0.0.1`, and every RPC to a server at the second failed.
- **Cause.** It kept the resolver's first result.
- **Fix.** RPCs try the addresses in order, with an endpoint for each IP version, and stay with one that they reach. A test connection in `connect` was rejected, because it would block and the server may start later.
- **Test.** `channel_reaches_a_server_at_any_address_of_its_name`.
