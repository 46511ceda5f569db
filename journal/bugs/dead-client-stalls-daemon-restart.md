# A dead client stalled a daemon's restart

- **Found by** a model-run test of the [drain's fixes](drain-ends-early.md), on real processes.
- **Symptom.** A killed client behind NAT lengthened the daemon's drain from 0.15 s to 5 s, and about 100 sends of another application timed out meanwhile.
- **Cause.** A regression: the drain waits for an interrupted peer, and no dial can show that one behind NAT has exited.
- **Fix.** If a peer without a proved address has reset its path and has no open work, the drain waits only for 1 s after that reset, in which a live peer redials.
- **Cost.** A live peer behind NAT that resets its path and is then cut off can get `unknown`. A peer's host that vanishes within 10 s before a daemon's drain still delays all its applications for the drain's timeout.
- **Test.** `drain_waits_one_second_for_an_undialable_peer_that_has_closed_its_stream` in `crates/tframe-proto/src/engine/tests/drain_waits.rs`. `draining_endpoint_admits_no_new_session` relied on the long wait to keep its drain open. Its peer now has a proved address, and its assertions are the same.
