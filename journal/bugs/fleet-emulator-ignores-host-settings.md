# Two settings did not work with `fleet run --emulator`

- **Found by** a model-run test of the operator's tools. Both also fail at aa69945.
- **Symptom.** `metrics_address` refused connections from the host. `allowed_subnets` with the machines' real subnet failed every call.
- **Cause.** Both settings were applied inside the emulator's network namespace, which has its own loopback and where each machine has an emulated address.
- **Fix.** The metrics socket is bound before the process leaves the host's namespace, and listens during each framed phase. `allowed_subnets` is replaced by the emulated address of each machine in it.
- **First attempt.** The emulated addresses were added to the list. A model-run test showed that a real subnet which overlaps 10.0.0.0/16 then admitted a denied machine.
- **Cost.** The metrics port is bound for the whole run, also without the emulator.
- **Tests.** `test_fleet_serves_metrics_on_the_host_in_every_framed_phase` and `test_fleet_applies_allowed_subnets_to_real_addresses_behind_the_emulator` in `checker/tests/test_tools.py`.
