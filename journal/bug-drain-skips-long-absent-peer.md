# A drain skips a peer that has long been cut off (open)

- **Found by** a model-run test of the [drain's fixes](bug-drain-ends-early.md), on real processes.
- **Symptom.** A drain that began 22 s into a partition ended at once, and ten sends with timeouts of 60 s failed as `unknown`.
- **Cause.** A drain does not wait for a peer without open work whose path ended over 10 s earlier. It cannot tell that peer from a dead host.
- **Attempt.** Removing the limit is one line, and was rejected on paper. One vanished host would then make every later drain last its whole timeout, which for a daemon [fails other applications' sends](bug-dead-client-stalls-daemon-restart.md). A fix needs the sender to state its longest timeout in advance.
- **Test.** `drain_waits_for_a_peer_that_has_long_been_cut_off` in `crates/tframe-proto/src/engine/tests/drain_waits.rs` is an expected failure.
