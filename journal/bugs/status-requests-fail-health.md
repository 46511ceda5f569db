# One user's status requests failed another's health check

**Found by** a model-run test of the daemon. With 300 open status requests of one user, `/health` of another user's endpoint gave 503 in 5 of 5
checks.

**Cause.** All requests waited for one lock, whose holder slept for up to 50 ms to limit the rate.

**Fix.** Each user has its own lock and rate limit.

**Cost.** The workers' share of time for snapshots is now limited per user, not in total.

**Test.** `status_request_waits_only_for_those_of_its_user` in `crates/tframe-daemon/src/server.rs`.
