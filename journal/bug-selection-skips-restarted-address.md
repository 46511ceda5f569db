# `pipe` probed each address of a host name only once

- **Found by** a model-run test of [the selection of addresses](bug-pipe-several-addresses-incomplete.md).
- **Symptom.** A regression: with one address silent, sends failed for 8 s after the other's server had restarted. Also, waiting sends went to a silent address after an outage of 12 s, or after a daemon's restart.
- **Cause.** A refused address was not probed again while another probe ran. The probes' timeout ended the selection, and `closed` counted as an answer.
- **Fix.** Each failed probe is repeated within 250 ms. A selection ends only at an answer, when all addresses have refused, or 10 s after its last send.
- **Test.** `test_refused_address_is_probed_again_while_another_is_silent` in `checker/tests/test_host_names.py`. `test_send_waits_for_whichever_address_answers_first_after_an_outage` has the long outage in `checker/run full`.
