# A refusal was lost with its path

- **Found by** a model-run test of the core, on real processes.
- **Symptom.** An oversized message that was announced during an outage failed as `backpressure` at its timeout, instead of as `too_large`.
- **Cause.** The sender announced it again, and the receiver ignored the announcement of a refused number.
- **Fix.** A receiver repeats its unresolved refusals on each new path; see `cancellation-lost-with-path.md`.
- **Cost.** A refusal may be sent twice on a new path.
- **Tests.** `refusal_of_an_announcement_survives_the_loss_of_its_path` in `crates/tframe-proto/src/engine/tests/cancellation.rs`.
