# Under a small flow budget, the fallback took seconds

- **Found by** a model-run test of meshes under load.
- **Symptom.** Six endpoints with `flow_budget = 4` called each other by address while framing was blocked. Some calls waited 5 s and failed as `unreachable`, in 3 of 3 runs.
- **Cause.** A regression of [the fix for seed 9075922](stale-probe-ports.md). Each handshake from the peer ended the overdue dial to it, also one that awaited framed segments, so no blocked handshake was counted. The peer's stream was evicted before its address was proved.
- **Fix.** Only a dial that has no hello yet is ended. With a budget of 2, the slowest message then still took up to 1.06 s, over a second in 3 of 10 runs. So a lost path's silence now also counts as its replacement's wait for the budget: 0.79 to 0.94 s in 19 of 20 runs, and 1.04 s in one that shared its cores with a build.
- **Cost.** A dial that a firewall forgets just after the hellos waits for pings again. Replacements can exceed the flow budget 200 ms sooner.
- **Tests.** `test_evictions_do_not_delay_the_fallback` in `checker/tests/test_flow_churn.py` (2.9 s without the fix), and `replacement_of_a_stalled_flow_does_not_wait_for_the_flow_budget` in `crates/tframe-proto/src/connection/dialer/tests.rs`.
