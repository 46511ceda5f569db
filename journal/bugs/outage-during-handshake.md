# An outage during the first handshake gave `peer_restarted`

- **Found by** a model-run test of the protocol core, on real processes.
- **Symptom.** An outage of 7 s that began just before `Bind` failed all messages as `peer_restarted`, with timeouts of 30 s.
- **Cause.** The initiator sends messages behind `Bind`. The responder forgot the unbound subflow after 5 s, and then stated a higher session number.
- **Fix.** A subflow whose hello was answered is kept for 600 s, like a connected one, unless its peer was denied or superseded. `list_peers` omits it.
- **Cost.** An abandoned handshake holds a subflow for longer. `max_peers` bounds them, and they can be evicted after 300 ms.
- **Tests.** `outage_before_the_first_bind_fails_no_message` in `crates/tframe-proto/tests/connections/handshakes.rs`.
