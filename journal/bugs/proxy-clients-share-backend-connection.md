# One client's RPCs blocked or failed those of all others at the backend

- **Found by** a model-run test of the proxy. Two unread uploads blocked every RPC at a tonic backend, 30 deadlines made it close the connection, and a status of 600 kB made the proxy close it.
- **Cause.** All peers shared one connection, with its window and its limit of resets. `h2` closes a connection for a header list of four times its limit, which was 128 KiB.
- **Fix.** Each client has [its own connection](../proxy-backend-streams.md), also behind one proxy. The header limit is 64 MiB, so tframe-tonic's limit fails only that RPC.
- **Test.** `test_each_client_has_its_own_backend_connection`, `test_long_status_fails_only_its_rpc`.
