# Layers of the protocol core

## Problem

At 571d58f, `Engine` had 119 methods in 15 files and `Peer` 90 in 9. Both reached all state through
`&mut Context`, and 16 files imported each other in a cycle. No mechanism could be tested without two
whole engines, and six could be disabled together without failing a test.

## Options

| Option | Result |
| --- | --- |
| Split `Context` into bundles of references, one per layer | Not built: the same object under other names |
| A session that pushes events into the engine's queues | Not built: message handling needed nine parameters |
| A session that returns plain data (`Arrival`, `Confirmation`, `Failure`), which the engine turns into events | Chosen |

Two changes removed most parameters. Control frames wait as values and are encoded at transmission,
so queueing one needs no record store. A `PacketWriter` counts what passes it, and the engine adds the
totals to its counters and to the link after the pass.

A handler now borrows the whole engine, so a reply from a packet and from a queue take the same code.
That costs one more indexed lookup of a subflow that is already in the cache.

The core had two pieces of global state. The stream write buffer belongs to the engine. The pool of
reassembly buffers is a field of the configuration; a pool per endpoint would let 800 simulated hosts
keep 50 GB, so the library and the simulator each share one.

## Extensible types

`fail_fast` was first a field of `SendOptions`. That broke 13 struct literals in this repository alone,
and would have broken users' too, so it became a mode of the handle. For the same reason the settings
structs are not `#[non_exhaustive]`, which forbids `..Default::default()`.

## The parts of the engine

`Engine` later had 194 methods in 20 files over 34 fields. `DataPath`, `BulkScheduler`, `DeliveryQueue`
and `ControlPlane` now own 24 of those fields, each in its own directory. Most methods use two parts or
the group, and so remain `Engine`'s. The parts do not yet exchange events, and every engine still runs
its own control plane.
