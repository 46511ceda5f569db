# `pipe 2>&1` did not exit after a signal

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With a stopped reader, `pipe 2>&1` still ran 20 s after SIGTERM.
- **Cause.** It gave up on the blocked output, and then wrote that error to the same full pipe with a blocking write.
- **Fix.** After a signal, any final error is written without blocking. It is omitted if standard error is the output that has unwritten lines, because it would continue one of them.
- **Cost.** Only the exit status 1 reports the failure then.
- **Test.** `exits_after_a_signal_although_errors_share_the_blocked_output` in `crates/tframe-cli/tests/commands/pipe.rs`.
