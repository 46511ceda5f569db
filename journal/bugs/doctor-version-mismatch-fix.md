# `doctor` gave the wrong advice for another protocol version

- **Found by** a model-run test of the operator's tools.
- **Symptom:** It advised checking `allowed_subnets` and allowing framed segments.
- **Cause:** It compared the reason with `Rejected`, which means a name conflict, instead of `VersionMismatch`.
- **Fix:** Both checks match `VersionMismatch`.
- **Test:** `test_doctor_advises_an_upgrade`.
