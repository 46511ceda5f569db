# The send gap starves a queue on an idle link

**Found by** a model-run test of the core. After one earlier timeout, 99 of 100 messages that were sent during an outage of 0.28 s failed as `backpressure`, though the link was idle for 0.7 s.

**Cause.** The timeout created a send gap, which took the next retransmission for a queue. A message that had used a quarter of its time then waited for a newer one, whatever the round trip, and callers
that awaited their outcomes submitted none.

**Fix.** If the first packet of a gap is retransmitted, the second follows at once, and ends the gap unless it meets a queue. A message that has waited is sent while it has time for three of the last round
trips. At the target queue that equals the old rule.

**Cost.** One further packet per sender at the start of an overload.

**Test.** `earlier_timeout_does_not_starve_the_messages_of_a_later_outage`, in virtual time.
