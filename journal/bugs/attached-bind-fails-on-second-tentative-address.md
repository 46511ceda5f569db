# An attached bind failed on a TAP interface's further tentative addresses

- **Found by** a model-run test of [the fix for the first address](attached-bind-fails-on-tentative-tap.md).
- **Symptom.** When a DPDK daemon started together with applications on six IPv6 addresses, 14 of 54 binds failed.
- **Cause.** The client waited for the daemon's answer, which follows the detection of one address. The kernel delays each randomly.
- **Fix.** The client waits for its own address, for at most 10 s.
- **Test.** `test_attached_bind_waits_while_its_address_is_tentative` in `checker/tests/test_daemon_devices.py`.
