# The proxy changed the status of an RPC

- **Found by** model-run tests of the proxy. Three messages and `ABORTED` became an empty `OK` if the head also had `grpc-status: 0`. A server that was killed within a message gave etcdctl `INTERNAL`, so it did not retry.
- **Cause.** Any head with a status was taken for Trailers-Only. Trailers followed a partial message, which grpc-go and tonic report as `INTERNAL` whatever the status.
- **Fix.** A head's status is final only if nothing follows, and is removed otherwise. Both proxies hold back an incomplete message, within 256 MiB, and drop it if the RPC fails.
- **Test.** `test_status_in_a_head_is_final_only_if_nothing_follows`, `test_response_of_a_lost_backend_ends_between_two_messages`, `only_a_failed_body_is_cut_to_whole_messages`.
