# A bind timed out while its daemon opened a device

- **Found by** three model-run tests, on a loaded machine.
- **Symptom.** A bind failed with `TimedOut`, and the daemon logged no attach. Embedded binds took 10 s in the same minute.
- **Cause.** The client gave the whole attach 5 s, and opening a device [can wait longer for the kernel's RTNL lock](rtnl-queue-stalls-restarts.md). Those runs were not traced; delaying the opening with `strace` gives the same error.
- **Fix.** While it waits for the device, the daemon reports that every second, which restarts the client's timeout.
- **Test.** `test_slow_device_delays_only_its_own_clients`, whose successor now waits for 6 s.
