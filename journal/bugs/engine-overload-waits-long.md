# An overloaded engine's accepted messages could wait 0.4 s

- **Found by** `tframe scenario overload --case engine-16`, which offers one engine with 199 peers 1.6 times its capacity.
- **Symptom.** From 0.5 s on, the accepted short messages had a p99 of 421 ms in their worst interval, against a target of 200. Goodput was unchanged, and none failed.
- **Cause.** Not traced. The figure was chaotic: unrelated changes moved it between 45 and 501 ms.
- **Fix.** [The new admission rule](../admission-without-feedback.md), which has the figures of several seeds.
- **Test.** `engine_with_199_peers_at_1_6_times_its_capacity_keeps_the_wait_short`.
