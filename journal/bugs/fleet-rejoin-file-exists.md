# A fleet machine that rejoined at a phase's end exited

- **Found by** a model-run fleet run with random kills.
- **Symptom:** `cannot create e0-….tfr: File exists`, when the process started in the last 300 ms of a framed phase.
- **Cause:** The endpoint became ready after the phase's end and created its file, and the next phase created one in the same millisecond.
- **Fix:** `Worker::create` skips a phase that has ended, by the same reading of the clock that names the file. File names and the format are unchanged.
- **Test:** `test_fleet_skips_a_phase_that_ends_while_its_endpoint_starts`.
