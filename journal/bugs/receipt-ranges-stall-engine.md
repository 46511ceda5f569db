# Repeated receipts stopped an engine

- **Found by** a model-run test with a faulty peer, on real processes.
- **Symptom.** With 8,000 open calls, 256 KB of `Receipt` frames that each covered all of them stopped an engine for over 7 s.
- **Cause.** A confirmed call stays in the outbox, and each frame visited every call and every empty slot in its range.
- **Fix.** The outbox records the numbers that a receipt of more than eight has covered, and visits each once. Ending the path after futile visits was considered and dropped: a correct peer repeats receipts for queries and repeated confirmations, so no count is safe.
- **Cost.** One set operation per long receipt. It was not measured.
- **Tests.** `repeated_receipt_visits_no_call_again` in `crates/tframe-proto/src/engine/tests/frame_cost.rs`.
