# Smaller messages starve a larger one that waits for capacity (open)

- **Found by** a model-run test of the library, on real processes.
- **Symptom.** One thread ran a closed loop of 64 KiB `call_when_ready` calls. Another thread's 4 MiB call to the same peer waited 8 s, until that loop ended. No timeout covers the wait. aa69945 and the tower client did the same, in one run each.
- **Cause.** The futures that wait for capacity have no order and reserve nothing, so a smaller message takes each freed part of `long_bytes_per_peer`.
- **Attempts.** None, for lack of time. A reservation must not let a future that is no longer polled block all others.
- **Test.** `smaller_calls_do_not_starve_a_larger_one_that_waits_for_capacity` is the expected failure.
