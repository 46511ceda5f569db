# `pipe`'s test of addresses still selected a dead one

- **Found by** a model-run test of [the first correction](lost-syn-selects-dead-address.md).
- **Symptom:** One lost SYN failed 20 of 20 sends if the second address was paused, or if it was silent and the timeout was 500 ms.
- **Cause:** The kernel accepts connections for a paused process, and each silent address took 300 ms of the timeout.
- **Fix:** The test of addresses was removed, and later replaced by [concurrent probes](pipe-several-addresses-incomplete.md).
- **Test:** `test_lost_syn_does_not_select_a_dead_address` in `checker/tests/test_host_names.py` covers the lost SYN with a silent and a paused second address.
