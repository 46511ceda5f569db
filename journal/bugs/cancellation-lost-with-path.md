# Cancellations were lost with their path

- **Found by** a model-run test of the core, on real processes.
- **Symptom.** Calls that were cancelled during an outage kept their handlers running until the deadline.
- **Cause.** `Cancel` existed only in one path's control queue. That queue also dropped every frame beyond 16,384, including `Refuse`, `Finish`, `Closing` and `Drained`.
- **Fix.** A resync follows each new path and each overflow (`session/resync.rs`, which lists the recovery of every frame type). It reports all resolved numbers and repeats the unresolved refusals, 1,024 frames at a time. The server reports an unanswered request as cancelled once its number is resolved, so the caller keeps nothing for a cancelled call. `Finish`, `Closing` and `Drained` are never dropped.
- **Cost.** A server may now also get `Event::Cancelled` for a call that has timed out or failed at its caller.
- **Tests.** `cancellations_above_an_open_call_survive_the_loss_of_their_path`, `cancellations_beyond_the_control_queue_reach_the_server`, `cancellation_waits_for_room_in_the_receive_queue`, `failed_replies_beyond_the_control_queue_end_their_calls` and `closing_is_not_dropped_at_a_full_control_queue` in `crates/tframe-proto/src/engine/tests/cancellation.rs`.
