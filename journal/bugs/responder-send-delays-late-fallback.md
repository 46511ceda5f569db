# A responder's long message delayed the fallback behind a late block

- **Found by** a model-run test of [the fix for late blocks](late-block-never-falls-back.md).
- **Symptom.** A firewall dropped each flow after 1 MB, and the side that had not dialled sent 4 MiB by address. The fallback took 1.35 to 3.1 s in 11 of 52 trials; by name, none of 80 took over 1 s. No send failed.
- **Cause,** from a trace of both dialers. Each replacement flow must prove the address again, so the message was resubmitted and got a new number. Restarts were recognized by number, so no loss counted. The pair fell back only when a handshake happened to be blocked too.
- **Fix.** A transfer also counts as restarted if it has the length of the longest one that the previous loss interrupted, and the flow has delivered fewer bytes than that. In 40 trials the fallback took at most 0.86 s.
- **Tests.** `long_message_that_awaits_a_proof_on_each_flow_reveals_a_late_block` in `crates/tframe-proto/src/engine/tests/claims.rs`, and `test_responders_long_message_by_address_falls_back_within_a_second` in `checker/tests/test_long_fallback.py`. The latter [needs free cores](intermittent-tests.md).
