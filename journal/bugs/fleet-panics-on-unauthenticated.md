# `fleet run` panics at a call that fails as `unauthenticated`

- **Found by** a model-run test of the operator's tools.
- **Cause.** The records' table of reasons was not extended with TLS.
- **Fix.** The reason has code 10.
- **Test.** `every_failure_reason_is_recorded`, which takes the reasons from the enum.
