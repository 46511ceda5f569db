# The daemon's log had colour codes

**Found by** a model's run of the checker on a build of the whole workspace with its examples. The log file had ANSI escapes around every field.

**Cause.** In that build Cargo enables the `ansi` feature of `tracing-subscriber` for another package, and the feature turns colours on.

**Fix.** The daemon turns them off. It has no cost.

**Test.** `test_daemon_logs_a_fallback_with_its_cause`, which failed on that build only.
