# A root with the label `TRUSTED CERTIFICATE` is skipped silently

- **Found by** a model-run test of cases that users of other TLS and gRPC software have reported. Peers under that root were `unauthenticated`.
- **Cause.** rustls-pki-types skips sections with unknown labels.
- **Fix.** Such a section is an error that names the converting command. It can carry trust settings that tframe would have to ignore.
- **Test.** `malformed_and_mismatched_text_is_refused_with_its_origin`.
