# One client's congested route failed another's sends

**Found by** a model-run test of the daemon. One client sent 4 MiB to each of 32 peers behind a queue of 200 kb/s, and 7 of another client's 40 sends on an idle interface timed out.

**Cause.** A packet counts against its socket's buffer until it leaves the queueing discipline. The 2 MiB buffer was also the device's backpressure, for every route and client. An embedded endpoint's own routes shared it in the same way.

**Fix.** The buffer is 256 MiB, and the device enforces 2 MiB itself, by reading `SIOCOUTQ` whenever it has sent that much. Bytes that keep it waiting for 5 ms stop counting until they have left.

**Alternatives, not built.** A socket per client does nothing for an embedded endpoint. One per interface needs `CAP_NET_RAW` after the bind, and misses a slow class of one interface. Dropping at `EAGAIN` also drops the packets of the healthy route, because the buffer stays full.

**Cost.** One `ioctl` per 2 MiB. Other routes wait up to 5 ms for each 2 MiB that enter a slow queue. Below about 0.3 Gb/s, only the flows' windows and the queueing discipline limit the queue.

**Test.** `test_congested_route_of_one_client_fails_no_send_of_another` in `checker/tests/test_resources.py`, and `stalled_bytes_are_exempt_until_they_leave`.

It needed a further fix [in a user namespace](slow-route-stops-device-in-user-namespace.md).
