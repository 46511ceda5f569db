# A daemon hung while it was traced

**Found by** `checker/run quick` on 32 cores. In two tests that run `strace` on the daemon, a client exited with `cannot attach to the daemon … timed out`. The same tests passed on seven cores. A busy host and the RTNL lock were suspected first, wrongly: one failure was on an idle machine.

**Cause.** A regression of [the fix for lingering sockets](lingering-stream-stalls-daemon.md). Its timer sent `SIGURG` every 200 µs. A tracer stops the thread for each signal and for the return from its handler. When those stops took longer than 200 µs together, the next signal was always pending, and the thread ran only its handler. Waking the tracer on an idle virtual core probably takes that long.

**Fix.** The timer is one-shot. The handler sets it again, for 200 µs plus three times the delay of the signal that it handles, and at most 100 ms.

**Not built.** Doubling the timeout with each signal would let a client with many lingering sockets stall a thread for an exponential time. A longer fixed period only moves the threshold.

**Cost.** One system call per signal. After a late signal, one lingering close can wait three times that delay. A tracer that needs 100 ms for each signal still stops the thread.

**Test.** `test_traced_daemon_serves_its_clients` in `checker/tests/test_daemon_isolation.py` injects the delays. Both its cases fail without the fix, with the same error. `test_slow_device_delays_only_its_own_clients` and `test_daemon_reads_no_sequence_number_in_repair_mode` are unchanged.
