# The daemon's client refused an accepted reply without telling its caller

- **Found by** a model-run test of [the fix for refused replies](refused-reply-leaves-call-open.md).
- **Symptom.** While a daemon was paused for 1.5 s, 16 replies that `reply_when_ready` had accepted failed as `backpressure`. Their calls waited for the whole timeout of 8 s.
- **Cause.** The client did not send `ReportFailedReply`. It also kept the charge of an expired send, which the handle had released.
- **Fix.** Such a call fails as `reply_failed`, and a `_when_ready` send waits until the daemon has released the expired sends (cd61a2b). The charge stays, because it bounds the memory behind a paused daemon.
- **Test.** `reply_that_the_client_refuses_during_a_pause_fails_its_call` and `sends_that_expired_during_a_pause_refuse_no_waiting_send`.
