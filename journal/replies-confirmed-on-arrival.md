# Replies are confirmed when the caller's host holds them

**Problem.** A reply was confirmed when the application read it, so it held its server's send budget until then.
Callers that await their calls in order [deadlocked servers](bugs/several-ordered-callers-deadlock.md): the replies to
later calls filled the budget, and the first call's reply found no room. Five fixes inferred which reply a caller was
waiting for: the `CallOrder` frame, call times through three layers, twice the share for an earliest reply, ordered service
of blocked senders, and a receive reserve in three parts. Three cases still failed. A call with a 60 s timeout that was
awaited after 6 s failed too, although its reply had arrived.

**Decision.** The engine checks a reply once, confirms it, and queues it as its call's outcome. All five inferences are
deleted, and so are the requeue and the lease renewal of unread replies. A reply that arrives without a valid lease is still held.

That check is now the last, so it needs a current clock. A pass reads its time before its packets, and a process can be
paused in between.

## The bound on unread replies

Long replies have a budget of their own. In a shared one, unread requests would keep out the reply that their handler
waits for, which is what the reserve was for. The engines share it, because one engine reassembles a reply and another
may hand it over. Replies of up to 1,460 bytes are not counted: each belongs to a `Call` that the application keeps.

The options for a reply that finds the budget full were compared by reasoning, not built:

| Option | Why not |
| --- | --- |
| Refuse it at once | At 25 Gb/s, 256 MiB arrive in 86 ms. A reader that is descheduled for that long would lose replies |
| Let it wait at its server | The server's budget again depends on the caller's order of reading, which is the deadlock |
| Wait, and refuse after a timeout without a read | `for call in calls { call.await }` over more than 256 MiB stalls as soon as one reply is late, and loses the rest. It worked before |
| Let the oldest call's reply pass | That needs the call times again, and is a guess |
| **The same timeout, and an awaited reply passes** | Chosen |

That a future waits is a fact which the handle has. It reports it only while unread replies take about half the budget,
so other calls pay one load of a flag when they wait. The timeout remains for the one case that no fact decides: whether an
application that neither reads nor gets its awaited reply will do so soon. It runs only while the engine does, so a `Poller`
with slow handlers loses nothing.

The timeout was 1 s at first. An ordered caller then lost a reply once, in a test at a load of 40. That was not reproduced, but one
slow handler has the same effect, so it is now 10 s. A server could instead report that its budget is full, which would need a new frame.

## The checker

No application sees the time of a confirmation. The fault simulator takes the dequeue, or the start of an absence of the caller
just before it, but no time before the send or within a pause. It also requires that a confirmed reply ends its call.

## Instructions

One run each of `benchmarks/count_instructions.py`, f4fef28 against 80374bd: the caller went from 3,204 to 3,076, and the replier
from 3,524 to 3,630. Other changes lie between those commits, so neither difference is attributed.
