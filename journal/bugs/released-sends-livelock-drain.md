# A client that calls and serves many peers prolonged its daemon's drain

- **Found by** a model-run test of the daemon. [The fix for nested calls](nested-call-stalls-daemon-restart.md) had caused it.
- **Symptom.** A client sent to 16 or more peers, and each called it 20 times a second, with a handler of 300 ms. The drain took all its 5 s and ended messages as `unknown`. aa69945 mostly takes 0.4 to 1.3 s.
- **Cause.** While any peer has open work, the drain takes all kept sends. They redial peers whose paths have finished, and those send the calls that they have queued for the successor. That is open work again.
- **Fix.** A shutdown is final, so a session whose path has ended with the peer's drain knows that this peer is closing. When that session gets another path, it fails what was queued since as `unreachable` with delivery `no`, like any send to a closing peer with messages in flight. No call enters the drain, whichever side dials. The sends of an endpoint that drains too still pass, because they are nested. The limit below is deleted, with its two fields and its test.
- **Cost.** Those sends were delivered before, if they named the peer. Keeping them for the successor would need a second queue in the outbox, with its own timeouts and cancellations.
- **Tests.** `redial_for_a_nested_send_adds_no_call_to_a_drain`, `slow_handler_of_a_call_that_follows_a_redial_can_make_a_nested_call` and `call_that_waits_for_a_successor_fails_undelivered_when_its_closing_peer_redials` in `crates/tframe-proto/src/engine/tests/drain_waits.rs`.

## The first fix, a limit

Such calls made the drain take sends for at most 1 s after the last other open work. Calls of a peer that drains too count as other work, because they may be nested.

| Drains that reach their timeout | No limit | 1 s | 0.5 s | 0 |
| --- | --- | --- | --- | --- |
| 16 to 48 peers | 7 of 8 | 0 of 13, at most 2.7 s | 0 of 5 | 0 of 5, at most 1.4 s |
| 8 peers, and the handler makes a nested call | 6 of 13 | 7 of 14 | 2 of 2 | 2 of 2 |

- **Another attempt.** Limiting only the paths that the drain had dialled left 3 of 4 drains at their timeout, probably because the peers dial too.
- **Remainder.** The queued calls still entered the drain. At 2 s or more, it failed up to 16 sends of an unrelated client with a 2 s timeout.

## The limit stalled a drain with one slow handler

- **Found by** a model-run test of the daemon. The limit had caused it.
- **Symptom.** A second call entered the drain through a redial, and its handler worked for 1.5 s before a nested call. 7 of 7 such drains took 5.2 to 5.5 s, against 2.0 to 2.4 s at 4bdf159. The caller got `peer_restarted` with delivery `yes`, and about 80 sends of an unrelated client timed out. With 1 to 4 callers and handlers of 0.6 to 2.4 s, 7 of 39 drains reached their timeout, against 1 of 39.
- **Without nested calls**, the drain is prolonged by about 1 s plus the handler's time. With 8 peers, it took 3.6 to 5.0 s for a handler of 2 s, and reached its timeout for one of 3 s (5 of 5; 4 of 5 at 4bdf159).
- **Cause** (from the code). After the limit, the drain withheld all kept sends, also those to a backend that has never called the client. It still waited for the call that it had admitted.
