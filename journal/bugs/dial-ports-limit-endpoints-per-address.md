# Only 850 endpoints fitted on an address

**Found by** a model's calculation after [the change to 32 dial ports](reused-tuple-refused.md), which had caused it. The daemon allows 2,048 clients.

**Cause.** Each endpoint took 33 of the 28,232 ephemeral ports, however few were left.

**Fix.** An endpoint always takes eight dial ports. It keeps further ones only from a fixed quarter of the range, so at least 2,352 endpoints fit. The kernel still selects each port, which respects `ip_local_reserved_ports`; `IP_LOCAL_PORT_RANGE` needs Linux 6.3.

| Attached `pipe` processes on 1/32 of the range, one run each | Fit | Times 32 |
|---|---|---|
| aa69945 | 98 | 3,136 |
| With 32 ports each | 26 | 832 |
| With the fix | 74 | 2,368 |

**Cost.** A bind opens and closes 72 more sockets on average, and at most 384. Beyond about 100 endpoints on an address, later ones can have as few as eight dial ports, as all had at aa69945.

**Test.** `default_port_range_has_room_for_the_daemons_limit_of_clients` in `crates/tframe-io/tests/kernel/ports.rs`.

**Since then.** An endpoint reserves [12 dial ports](../dial-ports.md), so 2,170 fit, and the optional ports are deleted.
