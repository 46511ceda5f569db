# A closed loop of long calls is shed after a slow start (partly open)

- **Found by** a model-run test of the library, on real processes.
- **Symptom.** A client kept 2,048 `call_when_ready` calls of 64 KiB open, which needed about 2 s of their 5 s. From 4.9 s on, 15 to 23% failed as `backpressure` with delivery `no`, in 3 of 8 runs on two cores. aa69945 failed in none of four such runs, but did in two variants.
- **Cause.** Two slow measurements of the service rate made `Backlog` count the queue as overloaded. It then served the newest messages first until the deadline of the queued ones, however fast the reader became, and a closed loop always has a newer one.
- **Fix.** The overload ends as soon as the whole queue can drain in four fifths of the time that its oldest message has left. In separate processes on two cores, with a quarter of the reader's rate for the first 0.5 s, 21% failed in each of three runs before, and none in three runs after.
- **Still open.** If the reader recovers later, or the backlog is longer, the oldest messages are still shed, although serving in order from the start would have finished them. While the reader is slow, the queue cannot tell this from an overload. With two engines, a trace showed the whole backlog in one of two queues, which had half the reader's rate. Calls that needed 1.7 s then failed in one of two runs, and calls that needed 2.7 s in all three.
- **Tests.** `closed_loop_of_long_messages_is_not_shed_after_a_slow_start`. The expected failure is `closed_loop_of_long_messages_is_not_shed_after_half_a_timeout_of_slow_reading`.
