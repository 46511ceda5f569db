# The fence admitted a replacement that connected before its port moved

- **Found by** a model-run test of the fixes to names and addresses.
- **Symptom.** A receiver's replacement, with the same `advertised_address`, dialled a superseded sender while the old receiver still answered. After the port had moved, it delivered 40 of 40 stale messages.
- **Cause.** The [attempt to admit a peer with a wrong address](fence-covers-false-address.md).
- **Fix.** That attempt is undone.
- **Test.** `peer_that_advertises_a_fenced_address_is_refused_whoever_answers_there`.
