# The acceptance test fails a fault-free run with a raised `lease_ms`

- **Found by** a model-run test of the operator's tools. A third of a later framed phase's calls were never made.
- **Cause.** A bind is silent for the lease, and the gap before a framed phase was fixed.
- **Fix.** The gap grows with the lease. The header stores that as `lease_gap_ms`, which is 0 in earlier records.
- **Test.** `gap_before_a_framed_phase_outlasts_the_silence_of_a_bind`.
