# An attached endpoint did not frame behind an input chain that ends in a reset

**Found by** a model-run test of host policy. The chain accepted established and new connections, and then had `reject with tcp reset`. All 60 messages used kernel TCP, and none failed. An embedded endpoint framed.

**Cause.** The daemon's device had no tcx bypass, even with `CAP_BPF`, because it serves every port of its address. So the chain saw an INVALID copy of each framed packet, and reset the flow.

**Fix.** The daemon's bypass looks the destination port up in an array of its clients' ports. The table of flows would not do, because a flow enters it after its handshake. The first version used a hash table, whose updates were system calls under the lock that the workers take for each batch; the array is mapped instead.

**Cost.** 512 KiB per device. Opening and closing a device take the kernel's RTNL lock once more.

**Test.** `test_attached_endpoint_frames_behind_a_rule_that_resets` in `checker/tests/test_host_firewall.py`.
