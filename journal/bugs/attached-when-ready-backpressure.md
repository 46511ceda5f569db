# `send_when_ready` fails under a daemon's lower limits

**Found by** a model-run test of the daemon. With lower limits in the daemon, 84 of 100 `send_when_ready` calls failed as `backpressure`, and a server lost its replies.

**Cause.** The handles' budget came from the application's configuration, and that of the daemon's client from the granted limits.

**Fix.** The handles get the granted limits at the bind and after each reattachment. Sends that were accepted before a daemon lowered its limits can still fail, each with an outcome.

**Cost.** None.

**Test.** `handles_wait_at_the_limits_of_each_daemon`.
