# `pipe`'s selection of an address ended without an answer

- **Found by** a model-run test of [the selection of addresses](pipe-several-addresses-incomplete.md).
- **Symptom.** Sends that waited for a host name with several addresses went to a silent one after an outage of 12 s, or after a daemon's restart.
- **Cause.** The probes' timeout ended the selection, and `closed` counted as an answer.
- **Fix** (1889ab0). A selection ends only at an answer, when all addresses have refused, or 10 s after its last send.
- **Test.** `test_send_waits_for_whichever_address_answers_first_after_an_outage` in `checker/tests/test_host_names.py` has the long outage in `checker/run full`. It has no restart of a daemon.
