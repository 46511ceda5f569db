# A lingering stream stalled the daemon's worker

**Found by** a model-run test of the daemon. A client set `SO_LINGER` on a stream that it had passed, and the worker blocked in `close` for 20 s.
Every send to another user's client failed.

**Cause.** Socket options are shared by all descriptors, and the last `close` lingers even on a non-blocking socket. The daemon cleared the option
only at the adoption and before some closes.

**Fix.** `sk_stream_wait_close` returns when a signal is pending. While it closes a client's sockets, a thread has a timer that sends it `SIGURG`
every 200 µs, [or less often if signals are slow](traced-daemon-hangs.md). A stream's type does this in its drop, so no path misses it.

**Alternatives.** Clearing the option or disconnecting the socket races with the client. A closing thread can be blocked too, and descriptors then
accumulate behind it without a bound. Neither was built.

**Cost.** Two system calls per closed stream in the daemon, and a handler for `SIGURG` in its process.

**Test.** `test_lingering_stream_delays_no_other_client` in `checker/tests/test_daemon_isolation.py`.

**Remains.** From reading, not tried: a client can hold a shared socket's lock during a page fault that it serves through FUSE, and at the daemon's
descriptor limit the kernel closes passed sockets inside `recvmsg`.
