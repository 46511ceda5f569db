# A client kept a port that it had released

**Found by** a model-run test of the daemon. The next owner's attach failed with "belongs to another client", and sends to an embedded owner fell back
to kernel TCP.

**Cause.** As in [released-port-diverts-messages](released-port-diverts-messages.md). A client could also pass 252 dial sockets.

**Fix.** The same check. A silent client runs no pass, so an attach that finds its port taken asks the holder's worker for the check and waits up to 1
s. The routes of a disconnected client count as free. A request may have 64 dial sockets.

**Cost.** An attach on a port that another client really holds, through `SO_REUSEPORT`, is refused after 1 s instead of at once.

**Test.** `test_port_that_a_silent_client_has_released_goes_to_its_next_owner` in `checker/tests/test_daemon_isolation.py`.
