# Lingering sockets in requests used up the daemon's descriptors

**Found by** a model-run test of the daemon's isolation fixes. About 80 status requests, each with a lingering socket and 252 other descriptors, filled a limit of 20,000. Another user's endpoint then got no new connection.

**Cause.** A request's thread closed descriptors without the timer of [lingering-stream-stalls-daemon](lingering-stream-stalls-daemon.md), and held the others while one lingered.

**Fix.** Only an attach request may have descriptors. Those of a refused request, and those that an attach does not adopt, are closed under the timer.

**Cost.** A timer per attach, whose signals arrive while the thread reads the routing rules.

**Test.** `test_request_with_a_lingering_socket_keeps_no_descriptor` in `checker/tests/test_daemon_isolation.py`.
