# A daemon's drain does not wait for an RPC that is older than 100 ms (open)

- **Found by** a model-run test of gRPC.
- **Symptom.** A daemon got SIGTERM 300 ms into unary RPCs of 600 ms to one of its clients. It exited after 0.08 to 0.22 s, and all 90 RPCs failed with `UNAVAILABLE`, although their handlers had started. RPCs of 60 ms all succeeded.
- **Cause.** After 100 ms the server answers the call, and continues on a stream. The drain sees only calls and messages in flight, and the reattached endpoint is a new incarnation.
- **Possible fix.** Tell an attached `Transport` of its daemon's drain, and let it hold that drain while it has RPCs. That makes [a long call's hold on the other clients](long-call-stalls-daemon-restart.md) common, unless the next daemon starts first.
- **Test.** `daemons_drain_waits_for_a_unary_rpc_that_has_moved_to_a_stream`, an expected failure.
