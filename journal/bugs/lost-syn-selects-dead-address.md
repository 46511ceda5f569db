# One lost SYN made `pipe` prefer a name's dead address

- **Found by** a model-run test of [the fix for silent addresses](pipe-several-addresses-incomplete.md), which had caused it.
- **Symptom:** The first address was live and the second silent. After one lost SYN, 20 of 20 sends failed as `unreachable`.
- **Cause:** An address that did not answer within 300 ms went last, although the last one was never tested.
- **Fix:** The look-up no longer tests addresses. Changing the order only if a later address accepts [was not enough](address-test-still-selects-dead-address.md).
- **Later:** [Concurrent probes](pipe-several-addresses-incomplete.md) select the address.
- **Test:** `test_lost_syn_does_not_select_a_dead_address` in `checker/tests/test_host_names.py`.
