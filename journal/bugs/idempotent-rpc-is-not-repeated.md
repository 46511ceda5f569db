# An idempotent RPC was not repeated if it was slow, long, or answered with HTTP 503

- **Found by** model-run tests of the proxy with two targets. Over half of the RPCs of 600 ms waited for their deadline at a paused target. Those with requests of 2 MB failed with a killed one. A backend that answered 503 attracted the load.
- **Cause.** After `Accepted`, no fail-fast message was open. The listener read a request ahead for only 1 ms, and an incomplete one is committed to its replica. The balancer read only `grpc-status`.
- **Fix.** An accepted attempt sends a fail-fast audit twice a second. The listener completes the first message of an idempotent method. The balancer applies gRPC's mapping of HTTP statuses.
- **Test.** `accepted_attempt_of_an_idempotent_rpc_fails_when_its_replica_is_silent`, `test_idempotent_request_that_arrives_slowly_is_still_repeated`, `idempotent_rpc_is_repeated_after_an_http_status_that_means_unavailable`.
