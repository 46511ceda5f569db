# `pipe` used a name's second address only after a refusal, and only for sends

- **Found by** a model-run test of [an earlier fix](dns-several-records.md).
- **Symptom:** If the first host was silent, a 10 s send failed as `unreachable` without trying the live one. `force_tcp` moved only the first address.
- **Cause:** The first attempt has the whole timeout, and `force_tcp` took one address.
- **Fix:** `force_tcp` moves all addresses. Sends wait until an address has answered a probe. The probes start 250 ms apart and run side by side, so a lost SYN excludes no address, and only a running endpoint answers. That address is used until a send to it is unreachable.
- **Cost:** One more round trip before the first send to a name with several addresses.
- **Failed attempt:** The look-up connected to the addresses in order, for 300 ms each, and put those that did not answer last. That passed the test, but [one lost SYN then failed sends](lost-syn-selects-dead-address.md), so it was undone.
- **Other designs:** Dividing the timeout would fail a send to a slow reader early. A fail-fast first attempt would fail a message that had been sent during any short outage.
- **Test:** `test_forced_tcp_applies_to_every_address_of_a_name`, `test_first_send_avoids_an_address_that_does_not_answer` and `test_send_waits_for_whichever_address_answers_first_after_an_outage` in `checker/tests/test_host_names.py`.
