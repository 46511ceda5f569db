# A dial-back proved an address before its first message

- **Found by** a model's reading of the dial-back check, and then shown on real processes.
- **Symptom.** A peer's forwarded port moved while its connection was idle. The first message to that address then went to the former owner.
- **Cause.** The check's probe counted as a proof for 10 s, although the first proof must follow the first message.
- **Fix.** A probe for which nothing waits shows only that the peer can be dialled. The first message causes another.
- **Test.** The case `late_first_message` of `test_forwarded_port_moves_while_the_connection_of_its_old_owner_stays`.
