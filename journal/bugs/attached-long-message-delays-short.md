# Short messages to an attached endpoint wait for the copy of long ones

- **Found by** a model-run test of the library.
- **Symptom.** With `max_message_bytes` raised, one peer's message of 256 MiB delayed another peer's short calls to an attached endpoint by 190 to 448 ms.
- **Cause.** A long message counts against the window from before its copy to the application, and a full window pauses short messages too.
- **First attempt.** Counting a message as at most 8 MiB helped only against one long message. Several still filled the window, or their sender's share of it.
- **Fix.** In the daemon, long messages have limits of their own in the window. While those are reached, the engine moves each long message whose turn comes to a second queue, which is served first afterwards. Not counting messages in transit was rejected, because it would move the whole long backlog into the application.
- **Cost.** An attached endpoint's window holds up to half as many messages again, but half as many long ones of several senders. The effect on throughput was not measured.
- **Tests.** `short_message_passes_the_copy_of_one_that_exceeds_the_window` and `short_message_passes_the_copies_of_several_long_ones` in `crates/tframe/src/attached/tests.rs`.
