# A client that calls and serves many peers prolongs its daemon's drain (partly fixed)

- **Found by** a model-run test of the daemon. [The fix for nested calls](bug-nested-call-stalls-daemon-restart.md) had caused it.
- **Symptom.** A client sent to 16 or more peers, and each called it 20 times a second, with a handler of 300 ms. The drain took all its 5 s and ended messages as `unknown`. aa69945 mostly takes 0.4 to 1.3 s.
- **Cause.** While any peer has open work, the drain takes all kept sends. They redial peers whose paths have finished, and those send the calls that they have queued for the successor. That is open work again.
- **Partial fix.** Such calls make the drain take sends for at most 1 s after the last other open work. Calls of a peer that drains too count as other work, because they may be nested.

| Drains that reach their timeout | No limit | 1 s | 0.5 s | 0 |
| --- | --- | --- | --- | --- |
| 16 to 48 peers | 7 of 8 | 0 of 13, at most 2.7 s | 0 of 5 | 0 of 5, at most 1.4 s |
| 8 peers, and the handler makes a nested call | 6 of 13 | 7 of 14 | 2 of 2 | 2 of 2 |

- **Another attempt.** Limiting only the paths that the drain had dialled left 3 of 4 drains at their timeout, probably because the peers dial too.
- **Remainder.** The queued calls still enter the drain. At 2 s or more, it fails up to 16 sends of an unrelated client with a 2 s timeout. A nested call after the limit waits for the drain's timeout. A peer would have to withhold its untransmitted messages from a draining initiator.
- **Tests.** `calls_that_follow_a_redial_extend_nested_sends_by_one_second` in `crates/tframe-proto/src/engine/tests/drain_waits.rs`. `redial_for_a_nested_send_adds_no_call_to_a_drain` there is the expected failure.
