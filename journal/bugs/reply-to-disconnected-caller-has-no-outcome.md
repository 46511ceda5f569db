# A reply to a caller that was known to be gone had no outcome until the call's deadline

- **Found by** a model-run test of the delivery promises.
- **Symptom.** A handler replied after its server had cancelled the request, because the caller had restarted or had been silent for `silence_timeout_s`. With calls of 600 s, 5 of 5 replies had no outcome after 40 s. Such a reply keeps its send budget, and holds a drain.
- **Cause.** A disconnection failed only the replies that existed, and stopped the silence timer. The session's serial was unchanged, so it accepted later replies, which then had no path and no timer but their deadline.
- **Fix.** From the disconnection until its next path, a session refuses replies as `peer_restarted` if that was the reason, and otherwise as `unreachable`. No call loses its reply, because the disconnection has already refused every open request.
- **Test.** `reply_to_a_disconnected_caller_is_refused_until_that_caller_returns` in `crates/tframe-proto/src/engine/tests/dead_callers.rs`.
