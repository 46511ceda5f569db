# Depending on tframe makes a program that uses rustls with ring panic (open)

- **Found by** a model-run test as a new user. `ClientConfig::builder()` panics for want of a default `CryptoProvider`, also without a `[tls]` table.
- **Cause.** tframe enables rustls's feature `aws_lc_rs`. Cargo unifies it with the application's `ring`, and rustls 0.23 then selects neither.
- **Options.** Enabling `ring` instead would break the programs with rustls's default features, and ring has no ML-KEM. A feature of tframe's own would leave the default as it is. Installing a provider from a library would override the application's choice. Without the feature, rustls 0.23 hides its provider, so tframe would need its own glue for signatures, key exchange and records. rustls 0.24 has the provider in a crate of its own, and only development versions exist. The changelog and the manual give the step.
- **Test.** `checker/installation/run` requires that the step works, and expects the panic without it.
