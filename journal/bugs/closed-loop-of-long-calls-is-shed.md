# A closed loop of long calls is shed after a slow start (fixed)

- **Found by** a model-run test of the library, on real processes.
- **Symptom.** A client kept 2,048 `call_when_ready` calls of 64 KiB open, which needed about 2 s of their 5 s. From 4.9 s on, 15 to 23% failed as `backpressure` with delivery `no`, in 3 of 8 runs on two cores. aa69945 failed in none of four such runs, but did in two variants.
- **Reproduced** in virtual time, also at 4.9 s, with a reader that has a quarter of its rate for the first 0.5 s. Without that slow start, nothing fails.
- **Cause.** Two slow measurements of the service rate make `Backlog` count the queue as overloaded. It then serves the newest messages first until the deadline of the queued ones, and a closed loop always has a newer one.
- **Attempt.** In a19c504 the overload ended as soon as the whole queue could drain in four fifths of the time that its oldest message had left. With a slow start of 0.5 s on two cores, 21% of the calls failed in each of three runs before, and none after. A later recovery or a longer backlog was still shed.
- **Why it was undone.** A model-run test then mixed timeouts of 300 ms and 5 s. In the second after a slow reader had recovered, 52 to 100% of the 300 ms calls failed in 11 of 11 runs, against none before. With 5 s alone, the median latency in that second was 1,031 ms against 2. Serving the oldest messages first makes the new ones wait for the whole backlog. Checking first whether the oldest can wait did not help.
- **Fix.** Receive queues are served in order, because [admission](../admission.md) now keeps them short. `closed_loop_of_long_messages_is_not_shed_after_a_slow_start` and `closed_loop_of_long_messages_is_not_shed_after_half_a_timeout_of_slow_reading` pass.
