# `doctor` blames the peer for its own `allowed_subnets`

- **Found by** a model-run test as a new user.
- **Cause.** Every failed probe had one text.
- **Fix.** The peer is compared with the configuration before any probe.
- **Test.** `test_doctor_names_its_own_allowed_subnets`.
