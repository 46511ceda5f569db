# Dead peers exhaust the send budget

**Found by** a model-run test of the core. 21 unreachable peers with short messages, or 9 with 4 MiB messages, made every send to a healthy peer fail as `backpressure`.

**Cause.** A peer could use as much as was still free, so each dead peer halved the free part, down to the last unit. The engine and the handles each had a copy of the rule.

**Fix.** `SendUsage` holds the rule once, for the handles, the daemon's client and the engine. The last quarter of each total is a reserve, of which a peer gets one message or a 1,024th. With
defaults, a healthy peer still has room beside 1,000 dead ones, or beside 32 that each hold a 4 MiB message.

Always accepting a peer's first message was rejected: 32,768 peers could then hold 128 GiB. A reserve for peers with a live path was rejected too: the handles do not know the paths, and a paused peer has one.
So enough dead peers can still fill the total, as with any fixed bound, until their messages time out.

**Cost.** Peers with deep queues share three quarters of each total instead of nearly all of it. One peer's limit is unchanged.

**Test.** `dead_peers_leave_room_for_a_live_one_within_the_total_limit`. In `a_peer_takes_at_most_what_is_still_free`, the third peer now gets one of 16 messages instead of two.
