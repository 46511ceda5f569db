# A drain skips a peer that has long been cut off (partly open)

- **Found by** a model-run test of the [drain's fixes](bug-drain-ends-early.md), on real processes.
- **Symptom.** A drain of 30 s that began 22 s into a partition ended at once, and ten sends with timeouts of 60 s failed as `unknown`.
- **Cause.** A drain did not wait for a peer without open work whose path had ended over 10 s earlier. It cannot tell that peer from a dead host.
- **Fix.** The limit is now the drain's timeout plus the 22.4 s in which a running peer gives up a lost path. The manual asks for a drain that is longer than the longest call, and every such send has timed out by then.
- **Cost.** A host that has vanished within that time, 27 s with the default, makes a drain last its whole timeout.
- **Open.** A send with a longer timeout than the drain's, or from a peer that was paused for that long, can still be `unknown`. Without any limit, one vanished host would make every later drain last its whole timeout, which for a daemon [fails other applications' sends](bug-dead-client-stalls-daemon-restart.md); that is worse than a truthful `unknown`. Not tried: a sender that transmits only once its peer has acknowledged its longest timeout.
- **Tests.** `drain_waits_for_a_peer_that_has_long_been_cut_off` in `crates/tframe-proto/src/engine/tests/drain_waits.rs`. `short_drain_waits_for_a_long_absent_peer_with_a_longer_timeout` is the expected failure.
