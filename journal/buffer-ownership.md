# Ownership of records, devices and queues

## The corruption

A loaded `Endpoint` with two engines, behind a strict firewall whose table was flushed before each `reconnect_all`, confirmed corrupt payloads, gave one receiver another's messages, delivered duplicates and panicked.

A record has one reference for each of its messages and one for the flow that may retransmit it. `reconnect_all` detaches the flow, which closes on the same engine and keeps its references. The new connection often arrives at another engine, so the peer moves. The move exported each record whole and freed its slot, although the closing flow still had the index. That flow then retransmitted whatever the slot held next. The peer's checksum did not reveal it.

## Options

| Option | Verdict |
|---|---|
| Do not move a peer while a path closes | It repairs this case and leaves the kind. A closing path does not know its peer |
| Release a closing path's records | The path could not repair a hole before its last frame |
| Export references instead of records | Chosen. A record that has other references is copied |
| Handles that are not `Copy` | Not built. It does not stop a handle from reaching another engine's store, and the freeing here was explicit |
| A generation in the handle | Chosen as well. Its low byte is the engine, and the rest changes at each free. Every access compares it, in every build |

The generation is a `NonZeroU32`, so `Option<RecordId>` stays 8 bytes. The reference count became 16 bits to make room for it. The check is one comparison on a line that the access loads anyway; its cost was not measured by itself.

Looking for other holders found one more. A confirmation kept the handle of a record that it had just released, to read its transmission times "until the next allocation". It now copies the times.

After the fix, the reproduction ran 21.4 million messages and 99 reconnects without a violation.

## Why no test saw it

The simulator never called `reconnect_all`, and moved peers only at a handshake or in the few schedules with heavy load. The outside checker reconnected only `pipe`, which has one engine.

One simulator seed in three now draws a mix of reconnects, IPsec policies, forced TCP, drains, extra subflows, overload of a 100 Mb/s link with mixed timeouts, and moves. Operations are placed 1 µs to 20 ms after a send of the same host, since at a uniform time nothing is in flight. Moves use `Engine::move_all_peers`, which has the balancer's preconditions: real imbalance takes 30,000 messages per seed. A seed still costs 20 ms. Other seeds keep their schedules.

`test_operation_faults.py` does the same from outside, with daemon restarts, and fails if an operation, a move, an extra subflow or a refusal did not occur. One quick run had 112 moves, 29 extra subflows and 7,163 refusals; a full one passed with 600 faults, 1,348 moves and 471,000 messages.

`test_checker_and_simulator_catch_a_freed_record` puts the bug back in a copy of the source. With the generation check still in place, the checker stopped at that check's panic in three of three runs, the quick ones after 8 and 11 s. The simulator failed 21 of the first 5,000 default seeds, and 57 of 300 with only reconnects, moves and firewall flushes, one of them with a corrupt delivery. Loss in place of the flush gave 1 of 300: the old flow must stay unacknowledged until the new one has opened.

## The same kind in the daemon

A client's engine takes its worker's device for one batch. After a panic in that batch the worker removed the client only at the end of the round, so every later client of the round found no device and panicked too. The client is now dropped at once, inside a resumed panic, so that its destructor transmits nothing from the damaged engine.

A client that ends otherwise is dropped on a thread of its own. That also closes any unexpected descriptor there: a socket with `SO_LINGER`, or a FUSE file, blocks whoever closes it.

`QueueMemory` was `Clone`, so safe code could make two producers. A private queue is now allocated as its two ends. A file can be mapped twice, so each end also claims a word of the queue.
