# Fleet mode

## Problem

Run on 1,000 one-core machines whose clocks agree within tens of milliseconds, through kills, pauses and partitions, and bring back records that prove the promises, in about 60 KB per machine.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Coordination | A coordinator with barriers; a wall-clock start time | The start time. Nothing waits for a dead machine, and a restart is the same command. |
| Latency | One-way; round trip | Round trip from the scheduled time, on one clock. |
| Records | JSON lines (about 200 bytes per call, estimated); range summaries; varint events | Varint events: 15.5 bytes per call measured, for the send, the delivery and the outcome together. Summaries cannot be appended before each receipt. The baseline keeps only histograms. |
| Durability | `mmap`; `write` | `write` before the send and before the receipt. It survives SIGKILL and needs no unsafe code. |
| Incarnation identity | The 64-bit incarnation; a count of earlier files; the ready time | The ready time in units of 100 ms: one or two bytes, ordered, and distinct even if a machine's files are lost, because starts are 300 ms apart. |
| Emulator on a real machine | Kernel forwarding with masquerading; a packet socket with every NAT port reserved; a UDP tunnel | The tunnel. The first needs nftables and leaves state behind, and the second needs thousands of sockets to keep the kernel from sending RST. The cost is an MTU of 1,472, and that the real network sees no framing; runs without the emulator cover that. |
| Remote machines in the emulator | One gateway host; one emulated host per machine | One per machine. The models need no change, and an incast arrives on many ports and fills the shared buffer. |

## What the first runs showed

All in namespaces on one machine, wall-clock.

- With 600 endpoints on one kernel, 71% of the baseline's short calls failed. Opening or closing a packet device took about 30 ms, one at a time for the whole kernel, so endpoints reached the baseline phase up to 20 s late. The framed endpoint now closes on another thread; with 240 endpoints the baseline then lost no call. Such runs also need an earlier start.
- Faults that touch more than 1% of the calls make p99 infinite for both transports, so the report also gives the p99 of the calls that got a reply.
- Sparse all-to-all traffic measures handshakes more than transport: at 30 calls/s over 150 peers for 8 s, a session carries about three calls. `--fan-out` sets the traffic per pair.

## One generator

Fleet mode had its own schedule and payload format. It now uses those of `sim` and `bench`, so it can
run their workloads. One-way messages become calls with a 20-byte reply, because only a round trip is on
one clock. `rate` is a closed loop with no schedule, and shares only the payload pattern.

Each phase opens a new transport and writes its own file, so the order can alternate, no idle packet socket
taxes the baseline, and the record format is unchanged. A baseline that runs first sizes its buffers from the
time of a TCP connect.
