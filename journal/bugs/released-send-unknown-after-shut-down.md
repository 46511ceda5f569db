# A send that never left ended as `unknown` after `shut_down` in a daemon's drain

- **Found by** a model-run test of the daemon. [The fix for nested calls](nested-call-stalls-daemon-restart.md) had caused it.
- **Symptom.** An attached `Poller` made a send and called `shut_down` while its daemon drained. The send failed as `closed` with delivery `unknown` after 22 ms (5 of 5 runs). aa69945 gives delivery `no`.
- **Cause.** The daemon took the application's `ShutDown` for the answer to its request for the kept sends, and closed the engine. The next poll read that request and submitted the sends.
- **Fix.** `shut_down` fails the kept sends other than replies at once, as `closed` with delivery `no`, and a send that the drain has taken is not kept again. The daemon's interface is unchanged. The same test then gave delivery `no` in 8 of 8 runs.
- **Cost.** A send that is still kept at `shut_down` is never delivered, as at aa69945. Without the fix, a drain that waited for a peer could deliver it: at two of the test's offsets (-40 and -60 ms), a send that 4bdf159 confirmed now fails as `closed` with delivery `no`.
- **Test.** `kept_send_is_not_delivered_if_its_sender_shuts_down_during_a_drain` in `crates/tframe-daemon/tests/attached.rs`.
