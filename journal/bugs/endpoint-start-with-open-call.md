# `Endpoint::start` accepted a poller with an open call

- **Found by** a model-run test of the delivery paths.
- **Symptom.** A call through a `Poller` had no dequeued outcome when the poller went to `Endpoint::start`. Its reply completed one of the endpoint's own calls, or caused a panic, after which the engine's thread never ended.
- **Cause.** The endpoint takes every tag for one of its slots. The panic skipped the release of the queue's entries, for which the closing thread waits.
- **Fix.** `start` fails with `BindError::OpenSends` while an outcome is still to be dequeued, also that of a requeued reply. Closing a channel releases the entries first. No test reaches that release, because no known input causes the panic now.
- **Rejected.** Discarding the old outcomes: the application chose their tags, so they cannot be told from the endpoint's.
- **Cost.** None. The refused use never worked.
- **Test.** `start_refuses_a_poller_with_an_undequeued_outcome` in `crates/tframe-daemon/tests/back_ends.rs`.
