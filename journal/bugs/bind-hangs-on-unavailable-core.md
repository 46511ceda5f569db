# A bind hangs if a later engine cannot start

**Found by** a model-run test of the library. With `cores = [allowed, unavailable]`, `Endpoint::bind` never returned.

**Cause.** On the error, `Endpoint::start` joined the threads that it had started. An engine closes only once all engines have drained, and the others had been dropped.

**Fix.** If a thread cannot be started for any reason, the started engines abort, as they do after a sibling's panic.

**Cost.** None.

**Test.** `unavailable_core_of_a_later_engine_is_an_error`.
