# Peer events took unbounded memory

- **Found by** model-run reading of the code.
- **Symptom.** An engine whose application polled but dequeued nothing, such as `pipe` with blocked output, queued an event for every change of every peer.
- **Cause.** Outcomes are bounded by the send budget, and peer events by nothing.
- **Fix.** Beyond 262,144 per engine, events other than `Superseded` are only traced.
- **Test.** `peer_events_are_bounded_while_none_is_dequeued`.
