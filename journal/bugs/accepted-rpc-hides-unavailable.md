# A replica that answered `UNAVAILABLE` after accepting an RPC was not avoided

- **Found by** a model-run test of gRPC, by reading. A test then showed it. It concerned request streams, and handlers that took over 100 ms.
- **Cause.** The attempt had already succeeded at `Accepted`.
- **Fix.** The channel reports such a head, or the loss of the stream before it, with `ReplicaSet::record_failure`. The next `Accepted` ends the exclusion, so its duration does not double for these failures.
- **Test.** `replica_that_returns_unavailable_after_accepting_an_rpc_is_avoided`.
