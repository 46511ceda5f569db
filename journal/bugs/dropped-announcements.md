# A burst of long messages loses its announcements

**Found by** a model-run test of the core. With `link_gbps` set, about 14,000 of 30,000 messages of 4,000 bytes failed as `backpressure` after 5 s.

**Cause.** The receiver keeps 4,096 announcements without a grant, and dropped the rest. The sender repeated 64 per query round.

**Fix.** The sender has at most 4,096 announcements without a grant, and announces the oldest deferred message when one is granted or fails.

A model-run review found a regression in that: a caller without receive memory grants only the reply to its oldest call, and the window could defer that very reply. 16,384 of 24,000 calls failed. The last quarter of
the window is now for replies to earlier requests than all announced ones.

**Cost.** Two set operations per announced message. Not measured. The wire format is unchanged.

**Test.** `burst_of_long_messages_loses_no_announcement` and `reply_to_the_oldest_call_passes_a_full_announcement_window`, in virtual time.
