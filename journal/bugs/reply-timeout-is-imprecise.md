# A reply's timeout missed its call's deadline (open if every packet is delayed)

- **Found by** `tframe faults`, and by the history check's `daemons` and `lossy_paths` scenarios with seed 11.
- **Symptom.** Replies failed 94 and 130 ms after their calls' deadlines in two seeds of 60,000. On starved cores, 15 replies in 2.9 million sends failed 11 to 22 ms early.

The server [converts the deadline](reply-times-out-early.md) with an upper bound on the offset of the caller's clock. That bound had two defects.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| Early | An echo's arrival was dated by the start of its pass. After a pause within the pass, that precedes the echo's creation, and the minimum kept the sample | A token or an echo lowers the bound only at the next clock reading | `pause_between_the_clock_reading_and_an_echo_does_not_advance_the_latest_time` |
| 94 ms late, seed 30173258 with TLS | An echo had waited through the server's pause of 1.8 s, and the bound rose by 4% of that for drift | The allowance counts the peer's clock between two readings | `pause_of_a_server_does_not_postpone_the_timeout_of_a_reply`, `echo_that_waited_through_a_pause_does_not_postpone_the_latest_time` |

The early case is from reading the code; the unit test forces that order.

**Open: 130 ms late, seed 30132654.** Every byte that the server ever got from that caller was late. On a stream with 21% loss, the hello and `Bind` each waited 204 ms
for a retransmission, the only later clock reading waited 109 ms behind them, and the caller had exited. The server has the same readings in a run in which
its own packets were late instead, and there an earlier timeout would lose a reply that the caller awaits. `reply_to_a_delayed_request_times_out_with_its_call` was the expected failure, until [other dial ports](../dial-ports.md) changed that seed's losses. `lost_reply_times_out_with_its_call_although_every_packet_of_its_caller_is_late` now forces the order.

**A wrong guess.** I added the initiator's clock to its hello, so that one lost `Bind` would not delay every reading. The seed still failed, because its hello was late too, and I removed the field.

**Rejected.** Reading the clock after each batch of input would date every frame, but streams are read in several places, and the fast path would pay for it.
