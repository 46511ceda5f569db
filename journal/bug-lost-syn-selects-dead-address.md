# One lost SYN made `pipe` prefer a name's dead address

- **Found by** a model-run test of [the fix for silent addresses](bug-pipe-several-addresses-incomplete.md), which had caused it.
- **Symptom:** The first address was live and the second silent. After one lost SYN, 20 of 20 sends failed as `unreachable`.
- **Cause:** An address that did not answer within 300 ms went last, although the last one was never tested.
- **Fix:** The order changes only if a later address accepts.
- **Cost:** If none does, the first send waits 300 ms for each of up to three addresses.
- **Test:** `test_lost_syn_does_not_select_a_dead_address` in `checker/tests/test_host_names.py`.
