# Slow peers and input backlogs

All figures are wall-clock, on a machine with other load (load average 30 to 140 on 32 cores).

## An input queue longer than the timeouts

`tframe rate --peers 10000 --baselines` on the packet device keeps 10,000 calls outstanding on one
core. A poll read 64 packets and sent whatever they caused, and sending costs several times as much
as receiving. So the whole backlog sat in the device's input queue, for about 300 ms.

The host's counters showed the sequence: 24,000 retransmission timeouts and 67,000 duplicate
segments lengthened the queue; 4,700 to 7,600 flows passed the 200 ms stall timeout with their
acknowledgments still unread; then 57,000 to 162,000 dials timed out, while their SYN-ACKs waited in
the same queue and were dropped as strays.

| Option | Messages/s | Packets per message |
| --- | --- | --- |
| Engine-wide floor on the retransmission timeout only | 2,500, or a call times out | 88 |
| Skip timers for up to 20 ms while batches are full (one run) | 59,000 | 6.8 |
| **Read the whole backlog before timers; send 128 packets between reads** | 104,000 to 177,000 | 1.4 to 3.2 |

The last row includes the doubled timeouts below; the two were not measured apart. The backlog now
waits in the engine's transmit queue, where a peer has one entry however many duplicates it sent,
and where no retransmission timer runs. The host's timeouts fell to 0 to 338 per run, and stalls to 0.

The driver does this when a pass is late; see `library-polling.md`.

With 1,000 peers the same build gave 160,000 to 370,000 messages/s. The remaining extra packets are
the peers' retransmissions, until their round-trip estimates reach the 80 ms that a cycle takes.

## Timeouts that end a path

A starved process or a long switch queue looks like a blocked path until the answer arrives.

| Option | Verdict |
| --- | --- |
| Longer fixed timeouts | Not tried: it slows every recovery from a lost firewall entry |
| Longer timeouts per peer, after a false alarm | Not tried: overload affects many peers at once, and each would lose a path first |
| **Double them per engine for 10 s after any late answer** | Chosen |
| A factor above 2 | Not tried: behind NAT, keepalive (300 ms) + stall (400) + handshake step (200) already take 900 ms of the one-second bound |

Fault-free `tframe fleet run` with 240 endpoints in 12 namespaces on 12 busy cores, with the
emulator at 0.2 Gb/s, a 200 × 16 KB incast and a 3 s timeout:

| | Failed calls of 14,819 | Session ends that used TCP, of 12,270 | Short p99 |
| --- | --- | --- | --- |
| Before | 137 | 347 | 766 ms |
| After | 0 | 184 | 153 ms |

On 6 busy cores both versions fail over two thirds of the calls. A round trip above the 300 ms lease
can neither bind a path nor deliver a message, whatever these timeouts are.
