# A backend change failed a live server's messages to a paused client

- **Found by** a model-run history check. aa69945 does not have this bug.
- **Symptom.** A client had reached a server through a load balancer, and paused for 1.3 s while the virtual address moved. The server's sends by name during the pause failed as `unreachable`, with a true delivery `no` (39 of 260).
- **Cause.** The client held the messages of its pause for a lease renewal. Its redial at the virtual address failed, and `discard_held_messages` recorded a refusal for each. The server then dialled the client, resumed the session and learned of the refusals.
- **Fix.** Held one-way messages and requests are forgotten, as when their memory is needed, so a sender that returns repeats them. None can be duplicated, because the application has not seen a held message, and `forget_number` keeps a number that is confirmed or refused. None can be lost, because its sender has no receipt. A held reply is still refused, because its call fails, and so is everything at the end of a drain.
- **Tests.** `test_backend_change_fails_no_message_to_a_paused_client`, which checks the history, and `failed_dial_fails_no_held_message_of_a_sender_that_returns`.
