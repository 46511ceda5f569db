# The last drop does not wait for replies

**Found by** a model-run comparison of the documents with their history. Until 9947064, dropping the last `Endpoint` waited for "every send and reply" whose receipt had been dropped. After that a reply got only the 100 ms
of the shutdown, so a server that replies and returns from `main` failed a call that was awaited later. The caller got an explicit failure.

**Cause.** A reply is confirmed when its caller dequeues it, and that dequeue needs a lease from a live server. So the drop can either wait for the caller, or abandon the reply.

**Fix.** The drop waits for each reply whose caller is in another process. The process keeps a list of its endpoints, whose incarnations identify the local callers.

**Cost.** A server's exit can wait for a paused caller until the reply's timeout, as it does for a send. A model-run test of this fix found that a parent which waits for its server's exit before it
awaits the call now blocks for 5 s and loses the reply, in 13 of 13 runs. At aa69945 it got the reply in 11 of 13. The changelog has the upgrade step.

**Open.** A reply to a caller of the same process still gets 100 ms. A program may drop its server and then await the call, on one thread or in one task, which works today. Waiting would block it for the reply's
whole timeout and lose the reply, and the endpoint cannot tell that caller from a late one. Letting the engines outlive the drop would keep the port bound. Such a server calls `shut_down` first.

**Tests.** `server_that_exits_delivers_a_reply_that_another_process_reads_late`. `dropping_the_last_handle_delivers_a_reply_that_its_caller_reads_late` is the expected failure.

[Confirming replies on arrival](../replies-confirmed-on-arrival.md) has since fixed the case of a caller in the same process.
