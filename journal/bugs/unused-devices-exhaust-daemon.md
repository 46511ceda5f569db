# The daemon never closed a device of its own namespace

**Found by** a model-run test of the daemon. After short-lived clients on 150 addresses of a local route, it kept 1,010 descriptors and 252 MiB, and
refused the next bind.

**Cause.** Only the devices of other namespaces were closed.

**Fix.** Each client holds a reference to its device's entry, and the last one closes it. The DPDK port and the devices of `--address` stay open.

**Cost.** The first client of an address opens the device again, unless `--address` lists it.

**Test.** `test_device_is_closed_with_its_last_client` in `checker/tests/test_daemon_isolation.py`.
