# A live incumbent lost its name during a redial

- **Found by** the fault simulator (seeds 7001142 and 9198754), and repeated by a model-run test of networks and names, on real processes.
- **Symptom.** A second process of the name connected while the receiver was redialling the incumbent. The incumbent was superseded although it ran.
- **Cause.** Without a path, a challenge relied on the dial. A dial that had already sent its hello proved only that the incumbent ran before the challenge, and the new path asked for no echo.
- **Fix.** Every path that is accepted while a challenge is open repeats it.
- **Cost.** At most one more token per path.
- **Tests.** `incumbent_keeps_its_name_at_any_stage_of_a_redial` in `crates/tframe-proto/tests/connections/names.rs`. Both seeds are in `seeded_schedules_keep_every_promise`.
