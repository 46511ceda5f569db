# A paused sender lost memory for which nobody waited

- **Found by** a model-run test of the fix for scarce memory, on real processes.
- **Symptom.** With `receive_long_bytes` at 4 or 5 MiB, a message of 1.5 MB restarted at each pause of its sender, and timed out in 6 of 6 runs on kernel TCP. At aa69945 it was confirmed in 6 of 6.
- **Cause.** A regression of [that fix](bug-held-message-blocks-largest-message.md). The receiver ended the path of a silent sender whenever the largest message would not have fitted, although no such message had been announced.
- **Fix.** Below half of the limit, the path ends only if the message of a waiting peer does not fit.
- **Cost.** None known. Above half of the limit, a pause of over 1 s restarts a message, as at aa69945.
- **Tests.** `paused_sender_keeps_memory_for_which_no_peer_waits` fails without the fix. `paused_sender_loses_memory_that_the_largest_message_needs` checks the other side.
