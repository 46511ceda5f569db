# Repeated reconnects caused a fallback

- **Found by** a model-run test of host policy.
- **Symptom.** The fourth of four `reconnect` commands, 500 ms apart, moved a pair to kernel TCP in 2 of 2 runs. No message failed.
- **Cause.** `PathLoss::Revoked` counted as an early failure of the flow, and four of those cause a fallback.
- **Fix.** A revoked flow does not count against framing, unless it is [about to stall](reconnects-prevent-fallback.md).
- **Cost.** None known.
- **Test.** `repeated_reconnects_cause_no_fallback` in `crates/tframe-proto/src/connection/dialer/tests.rs`.
