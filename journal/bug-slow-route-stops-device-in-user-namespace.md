# In a user namespace, one slow route stops the whole device

Open.

**Found by** a model's reading of [the fix for slow routes](bug-slow-route-blocks-other-clients.md), and then reproduced with that fix's test: sends on an idle interface time out.

**Cause.** That fix needs a send buffer of 256 MiB. Without `CAP_NET_ADMIN` in the initial user namespace, the kernel limits it to twice `net.core.wmem_max`, and a full one takes no packet for any route.

**Not built.** More sockets would multiply the limit, but with the older default of 208 KiB it takes 630 for each engine and priority. Dropping at `EAGAIN` also drops the healthy route's packets.

**Avoiding it.** Set `net.core.wmem_max` to 134217728.

**Test.** `test_congested_route_of_one_client_fails_no_send_of_another[False]` in `checker/tests/test_resources.py` is an expected failure. It is not strict, because it passes on a host with such a setting.
