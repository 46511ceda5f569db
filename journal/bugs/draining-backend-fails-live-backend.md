# A redial that reaches a draining backend fails the messages for a live one (open)

- **Found by** a model-run test of connections.
- **Symptom.** A client replaces its connection to one backend, and the load balancer selects another that drains. All 20 later sends fail as `unreachable`, although the first backend's own address answers. A paused second backend has the same effect.
- **Cause.** A drain answers with *retry* before its hello, so the client does not learn that another endpoint has answered. `finish_dial` tries the alternate address only after another hello or a refusal, and *retry* keeps the source port.
- **Possible fix.** While messages wait, alternate between both addresses after any failed dial.
- **Test.** `draining_backend_fails_no_message_for_a_live_one`, an expected failure.
