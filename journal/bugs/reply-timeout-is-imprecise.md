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

Seed 20040824 was 173 ms late on one commit, with 33% loss. By the code, an echo that was delayed on a stream followed 4 s of silence, and the bound rose by the allowance for drift.

On 3df0995d, three of 200,000 seeds have this symptom, and 0910a548 fails them too: 71079884 and 71126494 with TLS (119 and 224 ms late), and 71167585 (80 ms, after a pause of the server). They were not traced further.

**Considered.** A hello could carry the time of its dial, which precedes the accept. That would pass the test, whose SYN is prompt, but not bound a caller whose SYN is late too.

**A wrong guess.** I added the initiator's clock to its hello, so that one lost `Bind` would not delay every reading. The seed still failed, because its hello was late too, and I removed the field.

**Rejected.** Reading the clock after each batch of input would date every frame, but streams are read in several places, and the fast path would pay for it.
