# A poller never closed after its sibling had

- **Found by** a model-run test of the library.
- **Symptom.** The second of two pollers was open 8 s after `shut_down(2 s)`, if a draining peer dialled after the first had closed.
- **Cause.** Each engine had a flag, and the endpoint was closed while all were set. A handshake cleared one again, and then handed its path to an engine that no longer ran.
- **Fix.** One counter replaces the flags, and it never falls once it has reached the number of engines. A handshake or a send that cannot lower it is refused. No engine counts as drained while a moved peer awaits its adoption.
- **Test.** `hello_does_not_reopen_an_endpoint_whose_other_engine_has_closed` in `crates/tframe-proto/src/engine/tests/shutdown.rs`.
