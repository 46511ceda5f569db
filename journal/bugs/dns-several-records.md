# `pipe` tried only one address of a host name

- **Found by** a model-run test of the operator's tools.
- **Symptom:** Sends to a name with two addresses failed for good if the endpoint listened on the second.
- **Cause:** The resolver kept the first address alone.
- **Fix:** It keeps them all, ordered by their last failure. A send that fails as `unreachable` with delivery `no` goes to the next address within its own timeout, so it cannot be delivered twice. Silent addresses were [a later bug](pipe-several-addresses-incomplete.md). The payload is kept only for names with several addresses. `ping` and `doctor` still test the first address, which they print.
- **Test:** `test_send_reaches_whichever_address_of_a_name_listens` and `test_later_sends_avoid_an_address_that_does_not_answer`.
