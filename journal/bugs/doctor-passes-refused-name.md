# `doctor` passes although the peer refuses the service's name

- **Found by** a model-run test of the operator's tools.
- **Cause.** It probed with a default name, which needs no entry in the peer's `name_owners`.
- **Fix.** With TLS, the kernel TCP probe has the service's name with a random suffix, which has the same owner and supersedes nobody.
- **Test.** `test_doctor_checks_that_the_peer_accepts_the_name`.
