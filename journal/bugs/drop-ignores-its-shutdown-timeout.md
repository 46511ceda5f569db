# A drain cannot be shortened

**Found by** a model-run test of the library. After `shut_down(20 s)` with an open call, both the drop of the endpoint and `shut_down(100 ms)` took 20 s.

**Cause.** A channel ignored every shutdown after the first.

**Fix.** It passes on a deadline that is earlier than the current one.

**Cost.** A program that started a drain and then dropped its last clone got the whole drain by accident. It must now wait for the drain.

**Test.** `later_shutdown_or_drop_shortens_a_drain`.
