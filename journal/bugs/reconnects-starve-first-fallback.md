# With framing blocked, ten reconnects a second prevent any connection

- **Found by** a model-run test of [the fix for reconnects behind a late block](reconnects-prevent-fallback.md), on real processes. aa69945 has it too.
- **Symptom.** A router dropped every framed packet, and the client got `reconnect` every 0.1 s. It did not connect until they stopped, and 260 to 273 of about 490 sends failed as `unreachable`, in 3 of 3 runs. With intervals of 0.15 s or more, none failed.
- **Cause**, from reading. Each framed handshake is revoked before its verification times out, and a revoked handshake counts for nothing.
- **Fix.** A revoked handshake counts as a slow one if its flow has been silent for 50 ms, and three of those cause the fallback. Counting every one would bring back [needless fallbacks](repeated-reconnects-cause-fallback.md).
- **Limit.** Over 20 reconnects a second still leave no evidence.
- **Test.** `reconnects_of_every_blocked_handshake_cause_a_fallback`.
