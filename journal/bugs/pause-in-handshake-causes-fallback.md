# A long pause during a redial caused a fallback

- **Found by** the history check's `outages` scenario with seed 8, in two of three runs.
- **Symptom.** A process was paused for 12.8 s just after it had begun to replace a stalled flow. When it resumed, the pair used kernel TCP for 84 ms. No message failed.
- **Cause**, from a capture. The responder answered, and reset the connection after 5 s. The initiator then read the old hello, and its first framed segment got a RST. That counts as a block, and one suffices directly after a failed flow.
- **Fix.** A hello that has outlasted the responder's timeout starts no flow.
- **Test.** `test_long_pause_during_a_redial_causes_no_fallback` in `checker/tests/test_needless_fallback.py` failed 3 of 3 runs before, and none of 3 after.
