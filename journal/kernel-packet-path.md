# The kernel packet path

**Problem.** A kernel TCP message costs 6–7 µs on this machine. The framed path must cost half of that with the protocol included, and must not disturb the machine's other traffic.

Figures are wall-clock, from `raw_rate DEVICE 700 256` (`crates/tframe-io/examples`) on veth: million packets per second that one core both sends and receives, as median (range) of 5 alternating runs. The 32-vCPU virtual machine was busy with other work, and differences under 5% are noise. On veth the sender's core also runs the receiver's softirq.

| Variant | Rate | Own gain |
|---|---|---|
| `AF_PACKET`, `sendmmsg`, receive ring | 0.189 (0.183–0.194) | |
| with the tcx bypass (`packet`) | 0.236 (0.214–0.257) | +25% |
| `AF_XDP` transmit, without the tcx bypass | 0.210 (0.192–0.224) | +11% |
| Both (`auto`) | 0.280 (0.265–0.293) | +48% |
| `AF_XDP` both ways, generic mode (`xdp`) | 0.286 (0.256–0.299) | +2% over `auto` |
| `packet`, one packet per system call | 0.209 (0.186–0.213) | batching: +13% |
| `auto`, one packet per system call | 0.233 (0.218–0.247) | batching: +20% |

| Device | Round trip p50, µs (8 runs) | 64 KB bursts one way, Gb/s (3 runs) |
|---|---|---|
| `packet` | 7.0 (5.3–7.5) | 35 (34–37), without the tcx bypass |
| `auto` | 5.8 (5.1–6.4) | 42 (31–56) |
| `xdp`, generic mode | 7.3 (6.3–8.3) | 29 (25–38) |
| `xdp`, native mode (3 runs) | 9.0 (7.2–9.3) | 4.1 (3.9–4.3) |

The profile of `auto` is flat. The largest part, 14%, is `tpacket_rcv` writing into a ring that another core has just read. The rest is dozens of short kernel functions, with return-address mitigations on.

## Decisions

**XDP receive is not the default.** We expected it to be the fastest device. On veth it gains nothing over `AF_XDP` transmit alone, which needs no program. Native mode turns off the peer's TSO, which costs bursts 90%. Generic mode copies every packet of the interface, and turns off GRO. Only a zero-copy driver can repay that, and none was available to measure.

**`AF_XDP` transmit is automatic only on a veth interface without a queueing discipline.** It bypasses the discipline, which on a NIC is shared with other traffic, and binds a queue exclusively. The cost is that a capture on the sending interface misses these packets.

**The tcx program looks up the kernel socket before it drops.** A window field of 32768 or more does not prove that a packet is framed: a proxy without window scaling sends 64240, and dropping that would break fallback. The lookup costs 8% (0.303, range 0.289–0.333, without it). A flag that skips it until the first kernel SYN would help only in benchmarks, because a health check sets it.

**Small ring frames, with `PACKET_COPY_THRESH` for bursts.** 64 KB frames would pin 100 MiB for 1,600 packets. With 1,600-byte frames the ring takes 2.5 MiB, and a burst is read from the socket's queue with one copy. `TPACKET_V3` was not tried, because it hands over a partly filled block only after a timeout of a millisecond or more.

**A backlog in the process instead of a large ring.** Replies from more than 1,600 peers overflowed the ring. When it is half full, the device moves packets to the heap. The first version checked only in `receive`, and still overflowed during one `transmit` to 10,000 peers.

**One socket for all interfaces.** Its filter selects interfaces, so endpoints on one machine reach each other through loopback without a second ring, and a packet is not seen twice on a VLAN and its parent.

**Unknown next hops go through a raw IP socket.** The alternative was to hold packets and provoke ARP with a UDP probe, which adds a thread wake-up to the first packet and sends foreign traffic. Our first version had one raw socket. Packets to 200 dead neighbours filled its buffer and blocked the first packet to a live one, so each destination now gets one packet a second on a second socket.

**Two sending sockets.** Queueing disciplines take the band from the socket's priority, not from the DSCP in the frame. With one socket, short messages waited behind kernel TCP in the host (p50 460 µs at 1 Gb/s with half the load as TCP).

## Tried without gain

| Change | Rate | Without it |
|---|---|---|
| `PACKET_QDISC_BYPASS` (it also fails for bursts when TSO is off) | 0.231 (0.217–0.234) | 0.236 |
| `clflushopt` on consumed frames, so that the kernel's writes need no transfer between cores | 0.289 (0.281–0.312) | 0.280 |
| Checksum offload through `AF_XDP` transmit metadata (9 runs; needs Linux 6.11) | 0.293 (0.273–0.323) | 0.295 |
| Prefetching the next frame (8 runs; kept, because it waits for nothing) | 0.296 (0.290–0.318) | 0.295 |

`PACKET_TX_RING` was 18% slower than `sendmmsg` in the roofline prototype (0.23 against 0.28 million packets per second, one way) and was not built.

## Surprises

- This kernel requires `CAP_NET_ADMIN` to attach a filter to a TCP socket. The design assumed that `CAP_NET_RAW` was enough.
- Buffer autotuning can overwrite `TCP_WINDOW_CLAMP`, and a clamp that is set before the handshake lowers the window scale, so that the window field is large again. Fallback sockets therefore fix their buffer once the scale is known.
- After SIGKILL the port stayed bound for 111–129 ms: each packet socket and link waits for an RCU grace period, and the listener is released last. A duplicate of the listener at a higher descriptor cut this to 36–70 ms, but any later duplicate of a packet socket undoes it. The bind retries instead.

## With the protocol

`tframe rate`, device `auto`, one core, 3 runs each on the busy machine.

| Case | Framed | `tcp-tuned` |
|---|---|---|
| 800 peers, thousand messages/s (successive commits) | 278, 267, 333 | 131, 133, 157 |
| Round trip p50 with 1 peer, µs | 9.2, 9.1, 9.1 | 19.2, 19.8, 18.0 |
| 4 MiB with 1 peer, Gb/s | 29.0, 24.2, 19.2 | 21.1, 20.0, 19.6 |

With 800 peers the framed rate was 43–59% of the raw device's, and with 100 peers 84% (one run). The engine's share of the profile grew from 27% to 54% between the two, in the functions that first touch a peer's state.

With 10,000 peers and one call outstanding to each, the queue is far longer than the retransmission timeout, and retransmissions displaced the input (about 100 packets per message). Deferring timers for up to 20 ms while receive batches are full gave 6.8 packets per message in one run.
