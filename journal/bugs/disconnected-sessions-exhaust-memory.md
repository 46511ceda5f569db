# Sessions with scattered numbers had no total bound

- **Found by** a model-run test of bad input, on real processes.
- **Symptom.** 150 closed connections, each with 65,000 odd message numbers, left 1.16 GiB resident.
- **Cause.** The bounds on gaps and refusals applied to each session, and a session outlives its connection.
- **Fix.** A session has 256 ranges, and takes more from 262,144 that its engine's sessions share. The same input leaves 47 MiB. Gaps among answered requests are not shared, because refusing new calls for them could deadlock callers.
- **Cost.** While others hold the shared ranges, a message beyond a session's 256th gap is dropped and sent again. The lowest missing number is always accepted.
- **Test.** `sessions_share_a_bound_on_their_ranges` in `crates/tframe-proto/src/session/inbox.rs`.
