# An `AF_XDP` endpoint stays on kernel TCP after its interface returns with the same index

- **Found by** a model-run history test, by moving the interface to another namespace and back.
- **Cause.** The kernel unbinds the sockets for good, but the device still transmitted on them, and the program, which stays attached, redirected to them.
- **Fix.** After `ENXIO` with the socket error `ENETDOWN`, the packet socket carries everything, and the sockets leave the program's map. `ENXIO` alone is not enough, because mlx5 returns it while it reconfigures a queue. Repairing only the transmission left the pair in fallback.
- **Test.** `test_xdp_framing_resumes_on_an_interface_that_returns_with_its_index`. It already passes with the transmission repaired; only the finder's script, on a direct veth pair, needs the map's change.
