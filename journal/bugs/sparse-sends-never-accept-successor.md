# A client that sent rarely never accepted a successor

- **Found by** a model-run test of networks and names, on real processes.
- **Symptom.** After a named server moved, 0 of 10 sends were confirmed when they were 1.5 s apart and fail-fast, or had timeouts of 200 ms.
- **Cause.** The first handshake started a challenge, dials stopped with the message, and the challenge lapsed after 1 s.
- **Fix.** *Retry* continues the series for 1 s, as in [the fallback's case](sparse-sends-never-fall-back.md).
- **Cost.** A draining or starting peer is dialled for up to 1 s after the last message.
- **Tests.** `succession_completes_after_its_message_has_timed_out` in `crates/tframe-proto/tests/connections/redials.rs`.
