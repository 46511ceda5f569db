# A burst of long messages loses its announcements

**Found by** a model-run test of the core. With `link_gbps` set, about 14,000 of 30,000 messages of 4,000 bytes failed as `backpressure` after 5 s.

**Cause.** The receiver keeps 4,096 announcements without a grant, and dropped the rest. The sender repeated 64 per query round.

**Fix.** The sender has at most 4,096 announcements without a grant, and announces the oldest deferred message when one is granted or fails.

**Cost.** Two set operations per announced message. Not measured. The wire format is unchanged.

**Test.** `burst_of_long_messages_loses_no_announcement`, in virtual time.
