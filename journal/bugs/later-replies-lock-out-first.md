# Replies to later calls lock out the first

**Found by** a model-run test of the library. Of 80 calls to 10 servers with 4 MiB replies, awaited in order, 8 failed after 4.9 s.

**Cause.** The last half of the reply reserve went to each peer's oldest call. Four peers whose oldest calls were later than the awaited one used it up.

**Fix.** While the receive limit is exceeded, the engine looks up its oldest open call about once per millisecond. A reply to that call is admitted if it is older than all replies in memory. Every call
that is open afterwards is later, so at most one such reply is unread.

An application that leaves its oldest call open, and awaits later ones in order, still depends on the reserve for each peer's oldest call. The engine does not know which call is awaited.

**Cost.** One further message beyond the reserve, and a search of the peers while the limit is exceeded.

**Test.** `reply_to_the_oldest_call_passes_the_replies_of_other_servers`.
