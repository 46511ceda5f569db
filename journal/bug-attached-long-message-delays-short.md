# Short messages to an attached endpoint wait for the copy of long ones

Partly open.

- **Found by** a model-run test of the library.
- **Symptom.** With `max_message_bytes` raised, one peer's message of 256 MiB delayed another peer's short calls to an attached endpoint by 190 to 448 ms.
- **Cause.** A long message counts against the window from before its copy to the application, and a full window pauses short messages too.
- **Fixed.** A message counts as at most 8 MiB, so one alone never fills the window. `short_message_passes_the_copy_of_one_that_exceeds_the_window` in `crates/tframe/src/attached/tests.rs` shows it.
- **Cost.** With `max_message_bytes` above 16 MiB, the window can hold two such messages instead of one.
- **Open.** Several long messages in transit still fill the window, or their sender's share of it, and short ones then wait until one copy has ended. `short_message_passes_the_copies_of_several_long_ones` is the expected failure.
- **Considered, not built.** Not counting messages in transit would move the whole long backlog into the application. Requeueing a long message that finds no room would reorder the queue and distort its measured service. A fix needs separate queues for short and long messages in `FairQueue`, and separate counts in the window.
