# Health checks passed while a daemon's successor was stopped

**Found by** a model-run test of the daemon. The daemon was killed and its successor stopped. The application's port accepted connections for 5 s instead of 500 ms.

**Cause.** The listener was blocked only after a failed attempt to attach, and an attempt on a stopped daemon lasts 5 s. A first bind, which waits for 3 to 5 s, never blocked it.

**Fix.** A second thread blocks the listener 500 ms after the first attempt starts, at a bind too.

**Cost.** One thread for the duration of an attach.

**Test.** `test_health_checks_fail_while_a_daemons_successor_is_stopped` in `checker/tests/test_resources.py`.
