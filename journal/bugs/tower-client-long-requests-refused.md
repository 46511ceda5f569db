# The tower client refuses long requests although it is ready

**Found by** a model-run test of the library. With `ready().await` before each of 300 calls of 1 MiB, 172 failed as `backpressure`.

**Cause.** `poll_ready` does not know the request, and checked only the budget of short messages.

**Fix.** A request that does not fit waits in its future, and `poll_ready` waits until it has been submitted. Either of the two submits it, so a caller that polls its futures only later does not deadlock.
Requiring room for the largest message in `poll_ready` was rejected, because a full long budget would then stop short requests.

**Cost.** The second variant of the client's future type is now a boxed future, which is neither `Sync` nor `Debug`.

**Test.** `tower_client_waits_for_the_capacity_of_long_requests`.
