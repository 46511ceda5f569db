# A flap of a link or an address cut off a client behind a firewall

**Found by** a model-run test of [the fix for removed addresses](predecessor-uses-removed-address.md), which had caused it. After the server's IPv6 link or IPv4 address was gone for 300 ms, its sends failed for 8 s.

**Cause.** The server ended its flows, and its RST could not leave. The idle client kept a dead flow, and the server could not dial it.

**Fix.** The flows stay, and their packets are dropped in both directions while the address is absent, as the kernel does for its connections. Both cases then passed in 4 of 4 runs. In a fifth, on loaded cores, the IPv4 case failed, presumably because the flap outlasted the stall timeout of 400 ms; [any outage of that length](one-way-firewall-no-redial.md) had the same result.

**Cost.** None.

**Test.** `test_flow_outlives_a_deletion_of_its_address_that_is_undone` in `checker/tests/test_address_removal.py`.
