# A shutdown hung on a full device

- **Found by** a model-run test on real processes.
- **Symptom.** `shut_down` did not return after its timeout while the device took no packets.
- **Cause.** Closing paths and last packets waited for room in the device, and a path's timer is armed only when it transmits. Streams waited behind the same device, which they do not use.
- **Fix.** An overdue drain drops its closing paths and last packets after 100 ms. While the device is full, timers still run and streams are served every 5 ms, so the endpoint falls back.
- **Cost.** A scan of the subflows every 5 ms while the device is full.
- **Test.** `shutdown_ends_while_the_device_is_full` and `messages_fall_back_to_kernel_tcp_while_the_device_is_full` in `crates/tframe-proto/src/engine/tests/full_device.rs`. The case was not repeated on real processes.
