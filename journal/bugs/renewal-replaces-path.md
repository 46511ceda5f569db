# A certificate's renewal failed messages

- **Found by** a model-run test of TLS, without any fault.
- **Symptom.** Behind a load balancer, 114 to 293 open messages failed as `timeout` with delivery `unknown`, and the backend could no longer send to its client. Without one, a message of 4 MiB on a 10 Mb/s link timed out.
- **Cause.** A renewal closed the working path and dialled another. That dial could reach another backend, and long messages restarted on it.
- **Fix.** The new certificate [travels on the established path](../certificate-renewal.md). The timed replacement is deleted.
- **Tests.** `renewed_certificates_keep_a_path_that_no_dial_could_replace` in `crates/tframe-proto/tests/connections/tls.rs`. `crates/tframe-tls/tests/tls/renewal.rs` and the tests in `crates/tframe-tls/src/renewal.rs` have the renewals that must be refused.
