# Callers that read no replies block a server

**Found by** a model-run test of the library. Twelve callers each left 70 replies of 4 MiB unread, and the documented server loop answered nobody else for about 4 s.

**Cause.** Each caller took half of the free reply budget, so about ten left less than one message. The next caller had no open reply, so `recv` returned its request, and `reply_when_ready` waited.

**Fix.** The reserve of [the send budget](dead-peers-exhaust-send-budget.md) applies to replies too. With defaults it has room for about 30 callers that leave all the 4 MiB replies unread that they can get. Beyond that the
total is full, and a long reply waits until earlier ones are read or time out.

**Cost.** See that entry.

**Test.** `many_callers_with_unread_replies_do_not_block_a_server`.
