# An application that started with its DPDK daemon could not bind an IPv6 address

- **Found by** a model-run test of [the fix for tentative addresses](dpdk-ipv6-address.md).
- **Symptom.** On a new TAP interface, an attached bind failed within 10 ms with "not an address of this machine", and worked 4 s later.
- **Cause.** The address is tentative until the daemon has activated it. The client reserved its ports without waiting for that.
- **Fix.** The bind waits for the daemon's answer, and tries again (09dde6c).
- **Test.** `test_dpdk_port_serves_a_tentative_ipv6_address`, which no longer waits for the daemon's readiness.
