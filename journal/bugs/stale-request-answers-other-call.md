# A message of one endpoint answered a call at another

- **Found by** a model-run test of the client library.
- **Symptom.** A server replaced its `Endpoint`, and a worker passed a `Received` of the old one to `reply` and `confirm` of the new one. Another client's call got that reply, and its undelivered message was confirmed.
- **Cause.** Every endpoint started the generations of its `MessageId`s and `PeerId`s at 0, so the identifiers of two endpoints were equal. `reply` also indexed the channels by the other endpoint's engine index.
- **Fix.** The first generation is random per endpoint, on every interface. A foreign identifier then names no subflow, so the reply fails as `unreachable` with delivery `no`, and the receipt is dropped. Two endpoints' 32-bit generations can still coincide, with a probability of 2^-32 per mistaken call.
- **Cost.** None.
- **Test.** `message_of_another_endpoint_completes_no_send` in `crates/tframe-daemon/tests/back_ends.rs`.
