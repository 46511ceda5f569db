# Reusing reassembly buffers

## Problem

In `tframe bench` the framed hosts began one send in a thousand about 1 ms late, whatever the link
rate, and short p99.9 was 1.3–2.2 ms against 0.3 ms in the simulator. Each long message had a fresh
allocation. The suspect was the allocator returning it to the kernel when the application drops it, on
the thread that serves short messages. The fix confirmed it; the stall itself was not traced.

## Options

- Tuning glibc's trim threshold works only in programs that we start, not in a user's. Not tried.
- A pool per engine would hold its limit 4,000 times in a simulation, and messages are dropped on any
  thread. Not built.
- One pool per process (kept): buffers of 64 KiB or more, four sizes per doubling, 64 MiB at most. It
  costs two uncontended locks per message of that size, and an idle process keeps up to 64 MiB.

## Gain

Wall-clock, 4 hosts, `lanmark` at 80%, alternating runs, in µs:

| Case | Figure | Fresh allocations | Pool |
|---|---|---|---|
| 1 Gb/s, TAP | Short p99 | 365, 610, 297 | 295, 281, 283 |
| | Short p99.9 | 1,507, 3,080, 1,483 | 983, 340, 336 |
| | Send lateness p99.9 | 975, 942, 954 | 255, 76, 98 |
| 5 Gb/s, ring | Short p99 | 444, 991, 348 | 959, 108, 98 |
| | Short p99.9 | 2,179, 2,392, 1,778 | 5,177, 459, 330 |

In the first ring run with the pool, a host overflowed its ring and long messages did not keep up.
The machine was shared; the cause was not found.

## Reuse across sizes

At 25 Gb/s, one send in a thousand was again about 0.5 ms late. Four engines use more than 64 MiB of
exact size classes. Send lateness p99.9 with 2 hosts, in µs:

| Pool | Runs |
|---|---|
| Exact classes, 64 MiB | 317, 126, 594 |
| Exact classes, 256 MiB | 182, 133, 97 |
| **Any idle buffer of up to twice the length, 64 MiB** | 119, 80, 140 |

A message can now hold twice its length instead of 1.25 times.

## A reserve of mapped buffers

With 799 peers at 80% of 25 Gb/s, eight engines took 9,000 to 15,000 page faults a second, and overloaded ones up to 56,000.
The pool held 64 MiB for all sizes, and served neither records, copies of long sends, nor messages below 64 KiB. A backlog needs
new memory just when its engine has no time.

| Option | Result |
|---|---|
| A prefaulted global allocator of 1 GiB, in a prototype | p99 191 instead of 578 µs, and 100 instead of 7,642 faults a second. A library cannot choose the program's allocator |
| Map the limits' worth at `bind` | Not built: 256 MiB per engine for an idle endpoint |
| Huge pages | Not built. The engine would clear 2 MiB in one fault, and the protocol core makes no system call |
| Classes that double, 256 MiB in all, for records and copies too | 3,790, 3,030 and 2,540 faults a second; p99 287, 187 and 131 µs |
| **The same, and a thread that keeps a reserve in each class** | 560, 330 and 300 faults a second; p99 197, 153 and 138 µs |

The last two rows are alternated runs of 3 s on a prototype of the rig, whose load generator's faults count too.

The reserve follows the demand of the last 5 s, so a single long message maps nothing more. It is at most 76 MiB for messages of up
to 4 MiB, and 16 MiB for records. The thread also frees unused buffers, which stalled an engine before. An engine that cannot lock a class within
a few microseconds allocates as if there were no pool. The daemon and its clients have no such thread, and keep the limit of 64 MiB: with 256, the daemon held the memory of clients that had exited.
