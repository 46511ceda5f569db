# `pipe` used a name's second address only after a refusal, and only for sends

- **Found by** a model-run test of [an earlier fix](bug-dns-several-records.md).
- **Symptom:** If the first host was silent, a 10 s send failed as `unreachable` without trying the live one. `force_tcp` moved only the first address.
- **Cause:** The first attempt has the whole timeout, and `force_tcp` took one address.
- **Fix:** The look-up of a name that has not been in use connects to its addresses in order, for 300 ms each, and puts those that do not answer last. `force_tcp` moves all addresses.
- **Other designs:** Dividing the timeout would fail a send to a slow reader early. A fail-fast first attempt would fail a message that had been sent during any short outage.
- **Cost:** One more TCP connection before such a name's first send. A host that goes silent while its name is in use still costs the sends of one timeout, as it does for any connected peer.
- **Test:** `test_first_send_avoids_an_address_that_does_not_answer` and `test_forced_tcp_applies_to_every_address_of_a_name` in `checker/tests/test_host_names.py`.
