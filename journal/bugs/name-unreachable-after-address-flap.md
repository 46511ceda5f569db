# A name was unreachable after its address moved away and back

- **Found by** a model-run test of networks and names, on real processes.
- **Symptom.** Sends by name failed for 10.4 s, until the owner's keepalive made it dial.
- **Cause.** When another endpoint answered, the subflow forgot its only address.
- **Fix.** It keeps the address, and later messages for the peer dial it with backoff. Another endpoint's answer, refusal or rejection no longer fails them.
- **Cost.** Up to eight handshakes per second with the other endpoint while such messages wait.
- **Tests.** `name_is_reached_when_its_address_returns` in `crates/tframe-proto/tests/connections/redials.rs`.
