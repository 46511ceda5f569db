# `pipe` probed each address of a host name only once

- **Found by** a model-run test of [the selection of addresses](pipe-several-addresses-incomplete.md).
- **Symptom.** A regression: with one address silent, sends failed for 8 s after the other's server had restarted.
- **Cause.** A refused address was not probed again while another probe ran.
- **Fix.** Each failed probe is repeated within 250 ms. See also [the end of a selection](selection-ends-at-silent-address.md).
- **Test.** `test_refused_address_is_probed_again_while_another_is_silent` in `checker/tests/test_host_names.py`.
