# Receipts starved behind full records

- **Found by** a model-run test of the core, on real processes.
- **Symptom.** Beside a backlog of 690-byte messages, receipts left only every 300 ms, and delivered messages of the other direction timed out. The lengths that show it depend on the sizes of the number and the deadline: 700 and 1,407 bytes in the engine tests.
- **Cause.** While more records waited, an overdue receipt had to ride on one of them, and these had no room. Tokens and echoes starved in the same way.
- **Fix.** A receipt that is 200 µs overdue gets a control record, and so do lease frames once a token is 50 ms overdue.
- **Cost.** Up to one more small packet per 200 µs on such a session. It was not measured.
- **Tests.** `receipts_pass_a_backlog_of_full_records` and `echoes_pass_a_backlog_of_full_records` in `crates/tframe-proto/src/engine/tests/receipts.rs`.
