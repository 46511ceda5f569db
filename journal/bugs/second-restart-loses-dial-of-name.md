# A second restart of the daemon lost an earlier peer's address

- **Found by** a model-run test of the daemon.
- **Symptom.** Sends to an idle peer's name timed out if the next daemon died within its engine's start-up silence.
- **Cause.** The first dial took the address out of the table of awaited names.
- **Fix.** The address stays, with a flag that each new engine clears.
- **Test.** `each_engine_dials_an_awaited_name_once` in `crates/tframe/src/attached/sends.rs`.
