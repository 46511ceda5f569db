# A fence covered a peer that had started before it

- **Found by** the fault simulator, in seeds 30224 and 21222228.
- **Symptom.** A superseded endpoint refused a default-named peer that advertised the fenced peer's address, but had run beside it from the start. Sends failed with `Rejected`.
- **Cause.** A start counted as later than the fenced connection's if 2% of drift could make it so. That allowance grows with the age: 14 s after 700 s. In seed 21222228 it came to cover a peer that had already been accepted.
- **Fix.** The allowance applies only against the last echo of the fenced peer, which every restart follows. The start of the connection is compared without it. An accepted peer keeps its most precise measurement.
- **Tests.** `drift_allowance_does_not_fence_a_peer_that_started_before_the_receiver`, and `fence_excludes_a_peer_that_started_before_it` with both seeds.
