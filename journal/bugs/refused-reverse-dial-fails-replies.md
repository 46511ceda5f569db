# A refused dial to a paused client failed its replies

- **Found by** a model-run fault test, on real processes.
- **Symptom.** Clients behind a firewall that resets SYNs were paused for 2 s, and 80 of 80 replies failed as `unreachable`.
- **Cause.** The server reset the stalled flow, and [misread the refusal of its dial](refused-dial-fails-replies.md).
- **Fix.** The same. The 11 s cover the pause of 10 s that a flow outlives.
- **A regression,** found by a model-run test of that fix: sends by name to a client that hung and was then killed waited for those 11 s. Now a dial that the silent client's kernel accepts makes later refusals conclusive, which `refusal_is_conclusive_once_the_client_has_accepted_a_dial` shows. A client that is killed before such a dial still causes the wait.
- **Cost.** A longer pause of such a client still fails its replies.
- **Tests.** `refused_reverse_dial_fails_no_message_for_a_live_client` and `message_for_a_dead_client_fails_before_its_timeout` in `crates/tframe-proto/tests/connections/redials.rs`.
