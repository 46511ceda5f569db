# A backend change fails a live server's messages to a paused client (open)

- **Found by** a model-run history check. aa69945 does not have this bug.
- **Symptom.** A client has reached a server through a load balancer, and pauses for 1.3 s while the virtual address moves. The server's sends by name during the pause fail as `unreachable`, with a true delivery `no` (39 of 260). Later ones are confirmed.
- **Cause,** from reading. The client holds the messages of its pause for a lease renewal. Its redial at the virtual address fails, and `discard_held_messages` records a refusal for each. The server then dials the client, resumes the session and learns of the refusals.
- **Not tried.** Forgetting the held messages instead of refusing them, so that a sender that returns repeats them. That needs a history check for duplicates.
- **Test.** `test_backend_change_fails_no_message_to_a_paused_client` in `checker/tests/test_interruptions.py` is an expected failure.
