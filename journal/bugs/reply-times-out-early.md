# A reply timed out before its call's deadline (fixed)

- **Found by** `tframe faults`, seed 30025036, one of 15,000. It follows from giving a reply its call's deadline.
- **Symptom.** Behind a firewall that queues out-of-order segments, with loss, a reply failed as `timeout` with delivery `unknown` 184 ms before its call's deadline. The outcome is true, but no send may time out early.
- **Cause.** One clock offset served two opposite needs. A delivery must not be late, so after a delayed first token the offset starts at an echo's lower bound, and rises only when a better echo excludes it. A timeout must not be early, and needs the upper bound.
- **Fix.** The lease also keeps the least upper bound from an echo. A token does not count, because its arrival time may have been read before a pause. Request deadlines and replies use that offset. A reply keeps its call's deadline on the caller's clock, so that a better echo corrects the replies that are open. What remains is physical: a reply is late by the least one-way delay that the session has seen.
- **A mistake.** The first version let that bound rise by the offset's uncertainty, which for a path's first two echoes is their whole delay. Once requests followed the handshake at once, 2 of 2,500 seeds had replies that were 160 to 224 ms late. The bound now starts at a prompt first token, and rises only by the drift since the last sample (`delayed_first_echo_does_not_postpone_the_timeout_of_a_reply`).
- **Limit.** If every sample of a session is delayed, or the first after a long silence is, a reply can still time out late by that delay. None of 10,500 seeds shows it.
- **Rejected.** Allowing it in the checker and in the guarantees weakens a promise. Adding a fixed uncertainty at the dequeue makes the reply as much too late. A report from the caller that its call has ended does not arrive in the outages in which replies time out.
- **Tests.** `reply_times_out_no_earlier_than_its_call`, `latest_time_is_never_early_and_follows_the_fastest_echo`.
