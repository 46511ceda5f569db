# A requeued reply erased its sender's name

- **Found by** a model-run test of the delivery paths.
- **Symptom.** An attached `Endpoint` delivered a server's messages with an empty name and incarnation 0. It took a subflow index that was reused within one lease, and a reply that was awaited after its lease.
- **Cause.** An `Endpoint` requeues a reply without its sender. The engine offered it as it came, and the daemon announced that empty identity for the live session.
- **Fix.** The engine gives every requeued message the identity of its session.
- **Cost.** None.
- **Test.** `requeued_message_names_the_sender_of_its_session` in `crates/tframe-proto/src/engine/tests/held.rs`.
