# A closed loop of long calls is shed after a slow start (open)

- **Found by** a model-run test of the library, on real processes.
- **Symptom.** A client kept 2,048 `call_when_ready` calls of 64 KiB open, which needed about 2 s of their 5 s. From 4.9 s on, 15 to 23% failed as `backpressure` with delivery `no`, in 3 of 8 runs on two cores. aa69945 failed in none of four such runs, but did in two variants.
- **Reproduced** in virtual time, also at 4.9 s, with a reader that has a quarter of its rate for the first 0.5 s. Without that slow start, nothing fails.
- **Probable cause, from reading.** Two slow measurements of the service rate make `Backlog` count the queue as overloaded. It then serves the newest messages first until the deadline of the queued ones, and a closed loop always has a newer one.
- **Attempts.** None, for lack of time.
- **Test.** `closed_loop_of_long_messages_is_not_shed_after_a_slow_start` is the expected failure.
