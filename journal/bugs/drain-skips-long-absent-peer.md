# A drain skips a peer that has long been cut off (partly open)

- **Found by** a model-run test of the [drain's fixes](drain-ends-early.md), on real processes.
- **Symptom.** A drain of 30 s that began 22 s into a partition ended at once, and ten sends with timeouts of 60 s failed as `unknown`.
- **Cause.** A drain did not wait for a peer without open work whose path had ended over 10 s earlier. It cannot tell that peer from a dead host.
- **Fix.** The limit is now the drain's timeout plus the 22.4 s in which a running peer gives up a lost path. The manual asks for a drain that is longer than the longest call, and every such send has timed out by then.
- **Cost.** A host that has vanished within that time, 27 s with the default, makes a drain last its whole timeout.
- **Tests.** `drain_waits_for_a_peer_that_has_long_been_cut_off` in `crates/tframe-proto/src/engine/tests/drain_waits.rs`. `short_drain_waits_for_a_long_absent_peer_with_a_longer_timeout` is the expected failure.

## What remains

A send with a longer timeout than the drain's, or from a peer that was paused for that long, can still be `unknown`.

Take a peer whose host vanished a day ago, and one that was paused at that moment, and has now resumed and sent into a partition. The draining endpoint has received the same packets in both runs, so its drain ends at the same time. The promise on draining needs it to last its whole timeout in the second run. In the first, the fault is a day old, and a daemon's drain of 5 s [fails its other applications' sends](dead-client-stalls-daemon-restart.md) with the default timeout; that was measured. So every limit breaks one of the two promises, and this one gives a truthful `unknown` in the rarer run.

Waiting would also help only if the peer returned within those seconds. A peer that returns later gets `unknown` from the successor in any case.
