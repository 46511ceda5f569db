# Dead peers exhaust the send budget

**Found by** a model-run test of the core. 21 unreachable peers with short messages, or 9 with 4 MiB messages, made every send to a healthy peer fail as `backpressure`.

**Cause.** A peer could use as much as was still free, so each dead peer halved the free part, down to the last unit. The engine and the handles each had a copy of the rule.

**Fix.** `SendUsage` holds the rule once, for the handles, the daemon's client and the engine. In the last twelfth of the total of short messages, and the last quarter of that of long ones, a peer's share falls with the fifth power of what is free, down to one message. With
defaults, a healthy peer still has room beside 1,000 dead ones, or beside 20 that took all the 4 MiB messages they could.

The first attempt gave each peer one message or a 1,024th of that quarter. A model-run review showed it to be a regression for the common case: six dead peers left a healthy one 16 open short sends, and three callers
that read no replies cut another to 300 calls/s. A quarter of the short total also refused 20 healthy peers with 3,000 open calls each. Always accepting a peer's first message was rejected: 32,768 peers could then hold 128 GiB. A reserve for peers with a live path was rejected too: the handles do not
know the paths, and a paused peer has one. So enough dead peers can still fill the total, as with any fixed bound, until their messages time out.

**Cost.** Beside seven to ten dead peers, a healthy one gets as little as half of its former share of short messages, and beside three to five, of long ones. One peer's limit is unchanged.

**Test.** `dead_peers_leave_room_for_a_live_one_within_the_total_limit`, `a_few_dead_peers_leave_room_for_a_burst`, `twenty_peers_can_use_nine_tenths_of_the_total_limit` and
 `three_callers_with_unread_replies_leave_another_several_open_replies`.
