# A held message kept the largest message from receive memory

- **Found by** `tframe faults --seed 23001953`.
- **Symptom.** With `receive_long_bytes` at 4 MiB, a send of 20 KB failed as `backpressure` 7 s after the last fault. It waited behind another peer's message of 4 MiB, which got no memory.
- **Cause.** A departed sender's messages were held for 10 s, because memory counted as scarce only above half of the limit. Below twice `max_message_bytes`, less than that excludes the largest message.
- **Fix.** Memory is also scarce when the largest message would not fit, so the hold lasts 2 s. The path of a peer that reserves memory and sends nothing for 1 s ends [if a waiting message does not fit](scarce-memory-restarts-paused-sender.md). The default limits are not affected.
- **Cost.** With such a limit, a held message is repeated sooner. Other long messages can still wait for those 2 s.
- **Test.** `held_message_soon_frees_the_memory_that_the_largest_message_needs`. The seed passes.
