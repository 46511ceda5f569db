# An overloaded engine's accepted messages can wait 0.4 s (open)

- **Found by** `tframe scenario overload --case engine-16`, which offers one engine with 199 peers 1.6 times its capacity.
- **Symptom.** From 0.5 s on, the accepted short messages have a p99 of 421 ms in their worst interval, against a target of 200 and 45 at 0910a548. Goodput is unchanged, and none fails.
- **Cause.** Not traced. Probably a flow without a congestion mark gets the [tolerance of a slowdown](../admission.md#a-slowdown-is-a-fault-first), which lasts 400 ms. The case with 2.4 times the capacity has 90 ms.
- **Test.** `engine_with_199_peers_at_1_6_times_its_capacity_keeps_the_wait_short` is expected to fail.
