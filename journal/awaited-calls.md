# The server knows which call is awaited

**Problem.** Since [replies are confirmed on arrival](replies-confirmed-on-arrival.md), an awaited reply passed only the caller's budget. The replies behind it
waited at their server and filled its budget for that caller, its window of announcements or its round of resends. The awaited one then never reached
the caller, until a timer refused the others after 10 s. [The bug's entry](bugs/awaited-reply-locked-out-at-its-server.md) has the counts.

**Decision.** The caller sends `Await`, and the request and the reply of that call pass every budget within a margin. The options were compared by reasoning, not built:

| Option | Why not |
| --- | --- |
| The server infers the awaited call from the order of the calls | That was the design before, with five inferences and three cases left. It fails for a nested call, which is the newest |
| The server fails its ungranted replies when its budget is full | It ends the deadlock sooner, and still loses the replies |
| The caller takes any waiting reply of that server, to make room there | The next reply need not be the awaited one, so the memory has no bound |

The report is soft state. The handle repeats it every second, and the server keeps two generations of a map. So a lost frame, a new path, a rerouted call and a
daemon's restart need no code of their own, and no layer has to learn when an entry ends.

Three layers admit a reply: the `Endpoint`, the daemon's client and the engine. Each counts the margin apart, because a peer's share shrinks as others fill the total,
so that "the limit plus a message" may already be exceeded. A reply carries the higher layer's choice in its `MessageId`. Otherwise a lower layer would put it into
the ordinary budget, and then refuse a reply for which the higher one had room.

## Futures that were polled once

A `FuturesUnordered` polls every call, and then the application awaits a nested one. Replies that nobody reads fill the margin on both sides, and cannot be taken back.
So the margin has levels, and the nested call needs a higher one than those.

| When a call gets a higher level | Why not |
| --- | --- |
| At every poll, by the unread bytes | Each round through the set raises its pending calls, whose replies fill the next level. The levels are soon used up |
| At its first poll only | The nested call may be polled before the margin fills |
| Every read revokes all marks | Each read wakes every pending call |
| **It is polled again after a wake-up, and no reply is read for 2 ms before and after** | Chosen. A set that is being polled reads its ready replies, so its calls stay at level 1 |

Four levels allow three nested sets. A task pays about 6 ms for its level, and [keeps it](bugs/each-call-waits-for-its-await-level.md) for one call at a time.

The first margin for long requests failed on the daemon: requests that the handle gives back are above the receive limit, and had filled it. It now starts above the handle's window.

## Short calls beside long replies

A server learns a reply's length only from its handler, and must then keep the reply. With bounded memory it therefore has to withhold some request of a caller
that has more long replies outstanding than fit, and cannot tell which are short. What remains is to start late. It did at 256 MiB with three quarters of the total free.
A caller now has four times `long_bytes_per_peer`, which by default is the half of the total that an only peer may take. Dropping the limit per peer gives the same default,
but would leave a user who has lowered it without a bound.

Serving withheld requests newest first would let a short call wait for one reply only. It starves the oldest calls of a closed loop, and was not built.

Withheld requests have a queue of their own, by level and number. One-way messages pass them, and `Deferred` covers them, so the caller does not take them for an overload.

## Cost

- Wire protocol 6. A paused caller can hold 512 MiB of a server's memory instead of 256.
- 8 bytes for each peer's send usage, and one byte in each serialized `MessageId`.
