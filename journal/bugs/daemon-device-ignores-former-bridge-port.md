# A device ignored an interface that had left its bridge

**Found by** a model-run test of the daemon. Sessions stayed on kernel TCP after the address had moved from a bridge to its port.

**Cause.** The device's filter listed the ports of bridges and bonds once, when it was opened, and the daemon never closed the device.

**Fix.** The route thread rebuilds the filter when the interfaces change, and [a device closes with its last
client](unused-devices-exhaust-daemon.md).

**Cost.** None measured.

**Test.** `test_daemon_frames_after_its_address_moves_from_a_bridge_to_the_port` in `checker/tests/test_needless_fallback.py`.
