# An unused certificate in the chain file makes a valid endpoint report its expiry

- **Found by** a model-run test of the operator's tools.
- **Cause.** The expiry is the earliest in the file. A peer's chain was verified again at that time, and the endpoint's own was not.
- **Fix.** The reloader verifies it again. Until that time the gauge still shows the earliest expiry.
- **Test.** `expiry_of_an_unused_certificate_is_not_that_of_the_chain`.
