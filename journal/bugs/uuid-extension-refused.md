# A certificate with an extension under a UUID is refused as invalid

- **Found by** a model-run test of cases that users of other TLS and gRPC software have reported.
- **Cause.** x509-cert limits the length of an identifier's arcs and of a serial number, and webpki does not.
- **Fix.** x509-parser replaces it. The roots are now parsed too, so its limits would otherwise have refused roots that worked.
- **Test.** `private_extension_may_have_a_long_identifier`.
