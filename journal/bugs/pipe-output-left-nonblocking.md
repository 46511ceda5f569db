# `pipe` left its output non-blocking

- **Found by** a model-run test of the operator's tools.
- **Symptom.** After `pipe` exited at a second signal, the next command with the same output failed with `EAGAIN`. So did a writer beside a running `pipe`.
- **Cause.** `O_NONBLOCK` on the shared open file description, restored only at an orderly exit.
- **Fix and cost.** See [the bug with the same cause](pipe-shared-output-expired.md).
- **Test.** `shared_output_stays_blocking_for_other_processes` in `crates/tframe-cli/tests/commands/pipe.rs`.
