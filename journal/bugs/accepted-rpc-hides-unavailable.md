# A replica that answered `UNAVAILABLE` after accepting an RPC is not avoided (open)

- **Found by** a model-run test of gRPC, by reading. A test then showed it. It concerned request streams, and handlers that took over 100 ms.
- **Cause.** The attempt had already succeeded at `Accepted`.
- **Fix.** The channel reports such a head, or the loss of the stream before it, with `ReplicaSet::record_failure`. The next `Accepted` ends the exclusion, so its duration does not double for these failures.
- **What remains.** A model-run test of that fix showed that it fails under load: with two replicas, one answering `UNAVAILABLE` after 300 ms, 199 of 400 RPCs failed. The `Accepted` of each overlapping RPC ends the exclusion. Only a head should end it.
- **Test.** `acceptance_of_an_overlapping_rpc_does_not_end_an_exclusion` is expected to fail. With one open RPC, this passes: `replica_that_returns_unavailable_after_accepting_an_rpc_is_avoided`.
