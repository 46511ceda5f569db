# The limit of unread requests missed some, and counted read ones

- **Found by** model-run tests of gRPC, and a design review. One peer and a paused backend took 1.3 GiB in the proxy. An idle server shed a peer's streams after 673. Short requests behind a busy service had no bound but the streams of each peer.
- **Cause.** A request counted as read at its first poll, although the proxy still held it. A complete stream counted until its end was read. Requests up to 4 KiB counted against nothing.
- **Fix.** A frame counts until its reader drops it or asks for the next, and a stream's entry shrinks with each. RPCs that wait for their service, and unread short requests, have limits of their own.
- **Test.** `data_counts_as_unread_for_as_long_as_its_reader_holds_it`, `short_requests_that_wait_for_their_service_are_bounded`, `unread_short_requests_have_a_total_limit`, `test_requests_that_the_backend_has_not_taken_are_bounded`.
