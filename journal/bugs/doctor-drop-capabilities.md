# `doctor` failed with a file that drops capabilities

- **Found by** a model-run test of the operator's tools.
- **Symptom:** With `drop_capabilities = true`, `doctor PEER` printed no findings and advised `setcap`, as root.
- **Cause:** It binds several times on one thread, and the first bind dropped the capabilities. An error of a later bind also discarded the findings.
- **Fix:** `doctor` ignores that setting, and a failed bind is a finding. `ping` binds once, and still obeys it.
- **Test:** `test_doctor_accepts_a_file_that_drops_capabilities`.
