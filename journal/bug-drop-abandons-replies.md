# The last drop does not wait for replies (open)

**Found by** a model-run comparison of the documents with their history. Until 9947064, dropping the last `Endpoint` waited for "every send and reply" whose receipt had been dropped. Now a reply gets only the 100 ms
of the shutdown, so a server that replies and returns from `main` fails a call that is awaited later. The caller gets an explicit failure.

**Cause.** A reply is confirmed when its caller dequeues it, and that dequeue needs a lease from a live server. So the drop can either wait for the caller, or abandon the reply.

**Why it is open.** Waiting is a change of one condition in `Slots::has_open_sends`. But a program that drops its server before it awaits the call, on the same thread, then blocks for the reply's whole timeout and
loses the reply. Programs that follow the current documents may do that, and `drop_waits_neither_for_an_unread_reply_nor_for_a_peer_that_is_dropped_too` requires it. The endpoint cannot tell such a caller from a
late one. A server that must deliver its replies calls `shut_down` first.

**Test.** `dropping_the_last_handle_delivers_a_reply_that_its_caller_reads_late` is the expected failure.
