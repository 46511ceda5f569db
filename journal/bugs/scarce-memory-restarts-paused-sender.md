# A paused sender lost memory for which nobody waited

- **Found by** a model-run test of the fix for scarce memory, on real processes.
- **Symptom.** With `receive_long_bytes` at 4 or 5 MiB, a message of 1.5 MB restarted at each pause of its sender, and timed out in 6 of 6 runs on kernel TCP. At aa69945 it was confirmed in 6 of 6.
- **Cause.** A regression of [that fix](held-message-blocks-largest-message.md). The receiver ended the path of a silent sender whenever the largest message would not have fitted, although no such message had been announced.
- **Fix.** Below half of the limit, the path ends only if an announced message does not fit.
- **First attempt.** Only the message of a starved peer counted. A model-run test showed that a peer which also sends smaller messages is never starved, so its 4 MiB message failed as `backpressure` in 3 of 3 runs.
- **Cost.** If the paused sender itself announces a message that does not fit, it still loses its reservation. With 4 MiB beside 1.5 MB, both then failed in a model-run test, and aa69945 confirmed both. Above half of the limit, a pause of over 1 s restarts a message, as at aa69945.
- **Tests.** `paused_sender_keeps_memory_for_which_no_peer_waits` fails without the fix. `paused_sender_loses_memory_that_the_largest_message_needs` and `paused_sender_loses_memory_to_a_peer_that_also_sends_smaller_messages` check the other side.
