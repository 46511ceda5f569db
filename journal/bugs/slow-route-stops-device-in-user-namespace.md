# In a user namespace, one slow route stopped the whole device

**Found by** a model's reading of [the fix for slow routes](slow-route-blocks-other-clients.md), and then reproduced with that fix's test: sends on an idle interface time out.

**Cause.** That fix needs a send buffer of 256 MiB. Without `CAP_NET_ADMIN` in the initial user namespace, the kernel limits it to twice `net.core.wmem_max`, and a full one takes no packet for any route.

**Fix.** When all its sending sockets are full, the device opens another, until they have 256 MiB together or there are 64. Opening them at the bind would cost every endpoint their descriptors, and dropping at `EAGAIN` also drops the healthy route's packets.

**Cost.** Those sockets stay open, and each delays the process's exit by a grace period of the kernel. With the older default of 208 KiB, 64 hold 26 MiB. A process that has dropped `CAP_NET_RAW` can open none, and needs a `net.core.wmem_max` of 134217728.

**Test.** `test_congested_route_of_one_client_fails_no_send_of_another[False]` in `checker/tests/test_resources.py`. It failed in 2 of 3 runs before.

**Open with `drop_capabilities`.** One run each, with a `wmem_max` of 4 MiB and 100 sends on the idle interface: beside 48 congested flows 5 timed out; beside 96, one failed and 40 used kernel TCP. With the capabilities, all 100 were framed beside 96. Opening the sockets before the drop was not built: it takes up to 128 descriptors per engine, and each delays the exit. `test_congested_route_fails_no_other_send_without_capabilities` is an expected failure.
