# An attached endpoint's reloads and their errors did not reach its daemon

- **Found by** model-run tests of the daemon and of the operator's tools.
- **Symptom.** A `Poller` that worked for 4 s between two polls delivered 425 messages of a peer whose root had been removed at their start. The daemon's `tframe_tls_reload_failed` was 0 for a client whose new files were refused.
- **Cause.** Only a poll passed new credentials on, and that poll also resumed the engine with the old ones. Errors were never passed on.
- **Fix.** The thread that reloads sends both. Its messages are no sign of life, so they do not resume a suspended engine.
- **Test.** `reloads_and_their_errors_reach_the_daemon_without_a_poll` in `crates/tframe-daemon/tests/attached.rs`.
