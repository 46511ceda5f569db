# An extra subflow with open calls was forgotten

- **Found by** a model-run test of the core, on real processes.
- **Symptom.** After a 14 s outage, 200 of 400 calls failed as `peer_restarted`, though nothing had restarted.
- **Cause.** The server forgot an extra subflow 10 s after its path ended, with its unanswered requests.
- **Fix.** An [interrupted](drain-ends-early.md) extra subflow keeps its session, and gives up only its slot among the 32.
- **Cost.** Such a session stays in memory until its peer returns or the table is full.
- **Test.** `extra_subflow_with_open_requests_outlasts_a_long_outage` in `crates/tframe-proto/src/engine/tests/open_work.rs`.
