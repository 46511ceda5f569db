# The proxy sent an expired or cancelled RPC to its backend

- **Found by** a model-run test of the proxy with etcd, whose streams were all in use. An expired put later overwrote a confirmed one in 60 of 240 rounds. A model-run review of reports on other proxies found that handlers got the whole `grpc-timeout` again after a wait.
- **Cause.** hyper's client parks a request that waits for a stream, and sends it even if it has been dropped. The server restarted `grpc-timeout` on arrival. By reading, the listener also submitted a request whose reset it had already read, and then raced to cancel it.
- **Fix.** [The proxy owns each stream](../proxy-backend-streams.md), and an RPC waits for one in `poll_ready`. The server takes the deadline from the call, looks for it and for a cancellation before it calls any service, and rewrites the field. The listener looks for a reset before it forwards.
- **Test.** `test_rpc_that_ends_while_it_waits_for_a_stream_is_never_sent`, `handler_gets_the_time_that_remains_after_the_network_and_its_service`, `service_that_becomes_ready_after_the_deadline_is_not_called`. `test_request_that_a_paused_proxy_finds_with_its_cancellation_is_not_sent` guards the race, which the old code won in its one run.
