# The virtual-time driver

## Problem

The latency target is for 800 hosts at 2 million messages a second each. These machines stall for 50–80 µs every 4 ms, so only virtual time can show it. Ten milliseconds of that fleet are 16 million messages, and the result must not depend on the thread count.

## Parallel execution

Nothing crosses from one part of the network to another in less than 1,025 ns, so shards run one such window independently and then exchange packets. Shards are groups of NICs with their hosts, each switch, and the middleboxes. They follow from the host count alone, and each host's packets come from one shard, so the thread count cannot change any order. A test compares whole reports at 1 and 3 threads.

A thread takes its own shards first and then any that are left. A plain barrier was not built: on a shared machine it waits for every thread that the system has descheduled, even one that holds no work. Waiting is still a large cost. With 11 threads on 64 hosts, about 45% of the samples were in `sched_yield` and the spin around it, because a window is only about 100 µs of work and any page fault or timer tick stalls all threads.

A core runs one pass whole, ahead of the other cores of its host. Two consequences were found by false alarms in the fault checker:

- Packets wait in a per-host queue until the other cores have caught up, and the TCP model never sends bytes before the time at which they were written.
- A history is ordered by the start of each pass, not by each core's clock. Ordered by clock, a reply could arrive before it was sent.

## Memory

The profile is flat: no function has more than 8%, and a message costs 4.5 µs with 4 hosts and 12–20 µs with 64, so cache and TLB misses dominate. CPU seconds (user + system) for 256 hosts and 3 ms, with the variants running at the same time on a busy machine, one run each:

| Variant | Seconds | Peak memory | Beside it, plain glibc |
|---|---|---|---|
| glibc with `hugetlb=1`, 1 thread | 30.8 | 885 MB | 39.0 |
| mimalloc, 1 thread | 30.6 | 1,112 MB | 39.0 |
| mimalloc that never purges, 1 thread | 31.8 | 1,147 MB | 39.0 |
| glibc with `hugetlb=1`, 2 threads | 35.1 | 852 MB | 34.0 |
| The same with a 64 MB `top_pad` and no trimming, 2 threads | 29.5 | 1,082 MB | 34.0 |

`hugetlb=1` alone does nothing for worker threads, whose heaps grow in small steps. mimalloc raised the resident memory of an idle `tframe pipe` from 11 to 19 MB and would have changed every other measurement of the binary, so `sim` and `scenario` execute themselves again with the glibc settings instead. On 11 quiet cores with 64 hosts, the variants were within 15% of each other.

## Payloads

Every payload is checked outside the transport, at any length, also when sender and receiver are different processes.

- From 20 bytes to 16 KiB a label holds the scheduled time, a sequence number and the reply length, and a hash of it selects the remaining bytes from a pattern.
- A label in a 4 MiB message would need a copy per send. Long messages are slices of one static pattern whose first word names the offset, and messages below 20 bytes use the same fingerprint. Both ends log them, and the report joins the logs.
- Rejected on paper: a table of all messages built from the seed. A reply's scheduled time is known only at run time, so tiny and long replies could not be timed.

## CPU costs

The first guesses were 60 ns per packet, 40 per message and 50 per kB. The measured costs are 190 and 230, 150 and 125, and `lanmark` went from 0.8 to 2.3 busy cores per host. That exposed the balancing of few peers: placement allowed two more peers than a fair share, and only peers below a third of the imbalance could move, so two busy peers could share a saturated core for good.

| Hosts, duration | Short p99 before | After |
|---|---|---|
| 4, 60 ms | 10,945 µs | 40 µs; one pair still needs more than a core |
| 8, 60 ms | 33 µs, and 389 µs at the start | 15.7 µs |
| 64, 12 ms | 18.8 µs | 17.4 µs |

Three changes were measured together: no slack in placement, one large move by the busiest engine, and action on a gross imbalance after a tenth of the measurement. They cost forwarding: 16% of packets instead of 7% at 64 hosts.

At first a forwarded packet was charged only to the core that received it. That made a single RSS queue look like 1.8 times the mean load. Charged to both cores, with the measured costs, it is 1.03.

## The TCP model

Fallback needs packets that really cross the firewall. Wrong guesses, each found by a failing run:

- Timestamps on every kernel packet. Linux sends them only if the SYN had them, and the packet device skips packets that have them, so the engine never saw the kernel's answer to a SYN whose mark had been rewritten.
- Random initial sequence numbers. Linux's increase with time for one 4-tuple, and conntrack depends on that.
- A fixed 4 ms loss probe and an ACK per segment: 0.69 of the link under overload. A window that stops growing with delay reached 0.80 but starved single flows. A probe timeout from the measured round trip, delayed ACKs and a 256 KB bound on the window reach 0.90–0.92.
