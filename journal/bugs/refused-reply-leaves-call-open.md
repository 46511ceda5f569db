# A reply is accepted and then refused, and its call stays open

**Found by** a model-run test of the library. Two endpoints called each other with 4 MiB messages, and 28 of 60 calls waited for their timeout.

**Cause.** The handle charged calls to the address and replies to the peer, and the engine charged both to one subflow. So the engine refused a reply that the handle had accepted. Only the
reply's `Receipt` learned of that, and `serve` drops it. The daemon's client had the same omission.

**Fix.** Replies have their own budget, which all layers key by the peer, so they agree. If a lower layer still refuses an accepted reply, as after a daemon has lowered its limits, the call fails with
`reply_failed`. The daemon's client reports that with the new command `ReportFailedReply`. It also no longer charges a call whose reply it has requeued, which the handles did not.

**Cost.** One further command in version 3 of the daemon's interface.

**Test.** `open_calls_to_an_address_fail_no_accepted_reply_to_the_same_peer` and `reply_that_the_engine_refuses_fails_its_call`.

## The daemon's client

A model-run review found that the first commit lacked both changes to the daemon's client, which had no test. With 75,000 unread replies, `send_when_ready` to a healthy peer failed as `backpressure`; that was a
regression, because unread replies are now requeued once per lease. It also found that a send which expires while the daemon is paused keeps its charge there, though the handle has released it.

That charge bounds the memory behind a paused daemon, so it stays. A `_when_ready` send that it would refuse now waits in the client until the daemon has released the expired sends. A reply is still refused then, and
its call fails with `reply_failed`.

The tests are `replies_that_await_a_lease_renewal_take_no_send_capacity`, `reply_that_the_client_refuses_during_a_pause_fails_its_call` and `sends_that_expired_during_a_pause_refuse_no_waiting_send`.
