# `doctor` passed kernel TCP on an MTU black hole

- **Found by** a model-run test of the operator's tools.
- **Symptom:** It printed "fallback works" on a path that dropped every packet above 1,400 bytes.
- **Cause:** Only the framing check sent a long probe.
- **Fix:** Both checks call `send_long_probe`. If only the long one fails, the check fails and names the MTU. On such a path `doctor` takes 3 s longer.
- **Test:** `test_doctor_finds_a_black_hole_on_kernel_tcp`.
- **Later find:** [the return path](doctor-misses-return-black-hole.md).
