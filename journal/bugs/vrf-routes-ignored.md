# A flow in a VRF used the default VRF

**Found by** reading the route code. Queries did not state the VRF of `ip vrf exec`, and a device accepted packets from the interfaces of every VRF.

**Cause.** Framed packets bypass the IP layer, which separates VRFs.

**Fix.** Queries state the VRF of the process's sockets. On a host with VRFs the device's filter lists the interfaces to accept, and the route thread
rebuilds it when they change. A connection or a daemon's client of another VRF stays on kernel TCP.

**Cost.** On a host with VRFs, an endpoint frames on at most 96 interfaces.

**Test.** `test_no_packet_leaves_a_vrf` in `checker/tests/test_guest_routing.py` (`checker/run guests --full`), and
`a_host_with_vrfs_accepts_only_the_members_of_one`.
