# A refused connection blocked the daemon's listener

**Found by** a model-run test of the daemon. A user's 513th connection had a lingering socket in its queue, and another user's bind timed out.

**Cause.** Closing a Unix socket closes the descriptors in its queue, in the closing thread.

**Fix.** The listener accepts and refuses under the timer of [lingering-stream-stalls-daemon](lingering-stream-stalls-daemon.md). One signal ends
the wait of every queued socket.

**Cost.** Two system calls per connection.

**Test.** `test_refused_connection_with_a_lingering_socket_delays_no_attach` in `checker/tests/test_daemon_isolation.py`.
