# Two low samples of the service rate starve a backlog of long messages

- **Found by** the history check and a model-run test of the limits.
- **Symptom.** In a closed loop of 25 messages between 64 KiB and 4 MiB, about a tenth of the longest wait 4.9 s and fail as `backpressure`. After four pauses of 150 ms at the receiver, nearly all of 300 queued calls do. Those backlogs need 14% and 6% of their timeout.
- **Cause.** `Backlog` counted bytes at completions, in intervals of 10 ms. Two intervals with only a small message, or with a pause, understate the rate. That declares an overload for a whole timeout, in which recent messages pass old ones, and a closed loop always has a recent one.
- **Tried first.** Ending the overload once the backlog, by the slower of the two samples, fits half of its oldest message's time. Both tests passed. But `overload_is_refused` failed, with a utilization of 0.8997 in `fallback-load-150` against its bound of 0.9, so it was not kept. Over seeds 1 to 6 that figure was 0.900 to 0.919 with the change and 0.893 to 0.918 without, so the miss is probably noise.
- **Fix.** That change, with samples of arrived bytes instead of completions. The scenario got its margin from [a smaller slack for streams](../stalls.md#the-backlogs-order).
- **Test.** `closed_loop_of_mixed_lengths_fails_no_message` and `brief_pauses_of_a_receiver_fail_no_message_of_a_closed_loop`.
