# The admission rule sustained its own refusals

- **Found by** model-run tests of the limits, of histories and of a user's first programs.
- **Symptom.**
  - After an overload of 2 s, 80% of a light load was refused without end, if that came in bursts or its reader dequeued in batches.
  - Without any overload, 84 to 97% of the sends were refused on kernel TCP, with receipts deferred for 140 ms or a round trip of 200 ms.
  - An overloaded `serve` alternated between accepting and refusing everything, and accepted calls waited 0.4 to 4 s.
  - A rolling restart failed calls of a closed loop of 100 workers through a `ReplicaSet`.
- **Cause.** The limit was 30 ms of a rate that was measured under that limit. If a receipt took longer for any reason but a queue, each sample lowered the limit, and each refusal prolonged the overload.
  A `Deferred` report suspended the rule instead of reducing the queue, and calls that moved between replicas counted as growth.
- **Fix.** [A rule that does not measure what it throttles](../admission-without-feedback.md).
- **Test.** The seeded properties in `tframe-proto/src/engine/tests/admission.rs`.
