# The DPDK set-up failed with an IPv6 address

**Found by** a model-run test of the documented set-up. The bind failed, and the address was still tentative 3 s after it was added.

**Cause.** A TAP interface has no carrier until a process attaches to it. Without a carrier, duplicate address detection does not start, and the kernel binds no tentative address. The endpoint reserved its ports before it attached.

**Fix.** For a tentative address, the bind first attaches to the interface and waits up to 10 s. So do the daemon's start and the reopening of a port. `IP_FREEBIND` was not tried: the endpoint would be ready while its host still drops its handshakes.

A later model-run test found that an attached bind still failed during the daemon's wait. It now waits for the daemon's answer, and tries again.

**Cost.** The first bind of such an address takes 1 to 3 s longer. The port is not open yet, so the detection finds no duplicate; IPv4 has none either.

**Test.** `test_dpdk_port_serves_a_tentative_ipv6_address` in `checker/tests/test_daemon_devices.py`.
