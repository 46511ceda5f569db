# In a user namespace, one slow route stopped the whole device

**Found by** a model's reading of [the fix for slow routes](slow-route-blocks-other-clients.md), and then reproduced with that fix's test: sends on an idle interface time out.

**Cause.** That fix needs a send buffer of 256 MiB. Without `CAP_NET_ADMIN` in the initial user namespace, the kernel limits it to twice `net.core.wmem_max`, and a full one takes no packet for any route.

**Fix.** When all its sending sockets are full, the device opens another, until they have 256 MiB together or there are 64. Opening them at the bind would cost every endpoint their descriptors, and dropping at `EAGAIN` also drops the healthy route's packets.

**Cost.** Those sockets stay open, and each delays the process's exit by a grace period of the kernel. With the older default of 208 KiB, 64 hold 26 MiB.

**Test.** `test_congested_route_of_one_client_fails_no_send_of_another[False]` in `checker/tests/test_resources.py`. It failed in 2 of 3 runs before.

**With `drop_capabilities`** the device could open none. With a `wmem_max` of 4 MiB and 100 sends on the idle interface, 5 timed out beside 48 congested flows; beside 96, one failed and 40 used kernel TCP. Such an endpoint now opens the sockets before the drop, if its buffers are limited. One set serves all its engines and both priorities, so it has 31 at that `wmem_max`, and not 62 per engine.

Closing 32 packet sockets in turn took 0.98 s, so a shutdown closes the spare ones on a thread each. A killed process still takes that second, after it has released its ports. Keeping a thread with `CAP_NET_RAW` would defeat the setting. The test is `test_congested_route_fails_no_other_send_without_capabilities`.
