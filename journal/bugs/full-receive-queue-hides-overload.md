# A full receive queue hid an overload, or refused waiting senders

- **Found by** reading, during the work on [overload-queue-delay.md](overload-queue-delay.md), and shown in virtual time. With the default limits it takes more than eight senders.
- **Symptom.** If an engine's receive limit filled within 0.2 s of an overload's start, sends were refused only at their sender's limit. If it filled later, messages of `send_when_ready` failed as `backpressure`.
- **Cause.** A full queue drops messages, which their senders repeat. Its length then stays constant, so it did not count as growing. Once it did count, it refused what found no room, although only the sender knows which messages are exempt.
- **Fix.** Dropped messages count towards the growth and the work of their peer's queue. A full queue refuses only a message that would expire before its repetition.
- **Cost.** Messages that were accepted before the refusals began are repeated instead of refused. New ones can pass them: with a limit of 400, one waited 1.3 s.
- **Test.** `queue_that_grows_beyond_the_receive_limit_refuses_the_excess` and `full_receive_queue_refuses_no_waiting_sender`. `full_receive_queue_refuses_no_closed_loop` is the control.
