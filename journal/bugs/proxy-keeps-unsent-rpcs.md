# RPCs that were never sent failed or waited beside a healthy target

- **Found by** model-run tests of the proxy. The first RPC after a backend's GOAWAY failed. Half of all RPCs kept going to a target whose backend ignored SYNs or was stopped.
- **Cause.** hyper noticed a GOAWAY only with the next request, and its refusals became statuses. The server accepted an RPC after 100 ms even if its service was not ready, which the balancer counts as a success. Each waiting RPC made its own connection attempt, and nothing watched an open connection.
- **Fix.** A connection after GOAWAY is replaced before a stream is taken, and a refused stream is undelivered, also after `Accepted`. An RPC keeps its call while its service is not ready. The proxy probes a backend that is silent after a request, and [withholds new RPCs](../proxy-backend-streams.md) until it answers.
- **Test.** `test_rpc_after_a_goaway_takes_a_new_connection`, `test_client_learns_that_the_backend_has_refused_its_stream`, `test_rpcs_leave_a_target_whose_backend_ignores_syns`, `test_new_rpcs_wait_while_the_backend_is_silent`, `rpc_that_is_refused_after_its_move_to_a_stream_is_repeated`.
