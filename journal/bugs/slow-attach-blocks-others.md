# A slow attach blocked all others

**Found by** a model-run test on a loaded machine, where a restarted daemon attached nobody for 7 s ([deployment](../deployment.md)).

**Cause.** One mutex covered every attach and the status, including the opening of a device, which can wait for the kernel's RTNL lock. A successor's
bind relied on that: it waited for the status, and so for the release of its dead predecessor's ports.

**Fix.** Each device has its own lock. It is opened on a thread of its own, while the request's thread watches the client and releases its ports as
soon as it has gone.

**Cost.** One more thread per attach.

**Test.** `test_slow_device_delays_only_its_own_clients` in `checker/tests/test_daemon_isolation.py` delays the opening with `strace`.
