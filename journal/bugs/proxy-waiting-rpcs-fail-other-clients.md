# One client's waiting RPCs fail those of another client of its proxy (open)

- **Found by** a model-run test of the proxy's fixes. With 1,500 RPCs of 100 kB queued behind two long polls, each RPC of a second client failed as `RESOURCE_EXHAUSTED`. Plain HTTP/2 fails none.
- **Cause.** `--listen` takes all of a client's RPCs, and the backend's proxy counts the unread ones by peer.
- **State.** Not attempted. `--listen` could bound each connection below the peer's limit, or each client index could get a share.
- **Test.** `test_waiting_rpcs_of_one_client_fail_no_rpc_of_another` is expected to fail.
