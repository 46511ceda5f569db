# `doctor` reported tags that it had not tested

- **Found by** a model-run test of the operator's tools.
- **Symptom:** It printed `tagged` on a path that dropped tagged segments, if the peer's `max_message_bytes` was below 256 KiB.
- **Cause:** A probe that failed as too large was replaced by an empty one.
- **Fix:** The probe is halved until it is accepted. If it is then too short for a grant, a warning says that long messages were not tested.
- **Test:** `test_doctor_tests_tags_below_the_peers_size_limit`.
