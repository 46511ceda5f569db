# The only live process was superseded after a slow handshake

- **Found by** the fault simulator (seed 7122262), and repeated by a model-run test of networks and names, on real processes.
- **Symptom.** A dead predecessor's `Bind` arrived 3 s late. Its successor had started meanwhile, and was told `superseded` for good.
- **Cause.** The slow handshake placed the predecessor's start in an interval of 3 s. A start inside the interval could not be ordered, and that counted as older.
- **Fix.** A precisely measured candidate replaces a silent incumbent whose start is imprecise. That incumbent is not superseded, and is judged again if it returns. If both are equally precise, as in the seed, where the starts are 1.2 ms apart, the midpoints decide.
- **Rejected on paper.** Answering *retry* to a slow first handshake: a peer that runs only every 400 ms would never connect.
- **Cost.** Starts within one measurement's uncertainty are ordered by a guess, as before, but it no longer always favours the incumbent.
- **Tests.** `successor_that_started_during_its_predecessors_handshake_is_accepted` in `crates/tframe-proto/tests/connections/names.rs`. The seed is in `seeded_schedules_keep_every_promise`.
