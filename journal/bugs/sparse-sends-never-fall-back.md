# A client that sent rarely never fell back

- **Found by** a model-run test of networks and names, on real processes.
- **Symptom.** With framing blocked, 0 of 10 sends were confirmed when they were 2.5 s apart and had timeouts of 150 ms.
- **Cause.** Dials stopped when their message timed out, and the evidence against framing lapsed after 2 s.
- **Fix.** Once a dial is answered and needs another step, the series continues for 1 s without a message.
- **Cost.** Up to 1 s of dials after the last message.
- **Tests.** `fallback_completes_after_its_message_has_timed_out` in `crates/tframe-proto/tests/connections/redials.rs`.
