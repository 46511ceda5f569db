# Long calls at ten times a link's capacity lose goodput (open)

- **Found by** a model-run load test on real processes.
- **Symptom.** 100 senders of 1 MiB calls with 50 ms timeouts complete 84 to 102 of the 114 calls a second that a 1 Gb/s token bucket carries. The simulator reaches 0.95 of the link.
- **Cause.** Not traced. The [changes to the send gap](bug-link-overload-misses-targets.md) concern only short messages, and no other fix was tried.
- **Test.** None: the case does not show in virtual time.
