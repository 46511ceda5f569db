# The DPDK device

**Problem.** `AF_PACKET` carries about 250,000 calls a second on one core, and the shared-memory ring
exists on no NIC. The goal was 3 million calls a second through a real driver. It was missed: one core
makes 1.0 to 1.4 million.

Figures are wall-clock, from `tframe rate --device dpdk` on 32-vCPU virtual machines. Machines differ by a
factor of two, so compare only within a table.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who configures the kernel's side? | The operator creates a persistent TAP interface | Creating it at the bind would put addresses and routes into tframe's configuration |
| Who transmits the kernel's packets? | Engine 0, from a queue that the TAP thread fills | A transmit queue for that thread: virtio has only queue pairs, so it brings a receive queue that nobody reads |
| Offloads on the TAP | None. Fallback reaches 1.6 Gb/s (1.6–2.2) | TSO would leave one write per segment at the receiver. Coalescing there is the next step |
| Buffer pools | One unsynchronized stack per queue, as custom mempool operations | DPDK's per-core caches need registered threads, and strand buffers when a `Poller` changes threads |
| Bursts | One buffer of up to 16 KB | Chains of 2 KB buffers cannot be lent as one slice, and take 32 descriptors for 64 KB |
| Bindings | Declarations by hand, checked by static assertions in `shim.c` | bindgen needs libclang |

DPDK's TAP driver refused full-size TSO segments without consuming them, and the device retried its
batch for ever. A batch that makes no progress for 100 ms is now dropped.

## Changes from a profile

These were made together, and their separate gains were not measured. The raw device's profile had:

- 19% on the load of the virtio header, which lay in the cache line before the one that the driver
  prefetches. Buffers for virtio now start 16 bytes into a line.
- 17% in `send_packet`, much of it on copies of the next hop, whose loads could not be forwarded from
  the stores before them. The route cache now holds indices, and lends the Ethernet header.

After one stall, every later pass of the driver loop counted as late and read all 800 replies, so most
missed the handler. That was found on this device, and affected all of them.

## Parameters

Million calls a second with 800 peers; median (range) of six alternated runs on an idle machine. The ring
made 1.87 (1.49–1.93) in the same runs.

| Variant | Rate |
|---|---|
| 64 packets per poll, 4,096 receive and 512 transmit descriptors | 1.26 (1.19–1.32) |
| 32 packets per poll (kept) | 1.41 (1.24–1.44) |
| 1,024 receive descriptors | 1.30 (0.98–1.42) |
| 128 transmit descriptors | 1.31 (1.26–1.40) |
| No receive checksum offload, and no check | 1.29 (0.81–1.31) |
| Prefetch 6 packets ahead instead of 2 | 1.25 (0.90–1.31) |
| Prefetch the whole batch at once | 1.09 (0.98–1.15) |
| No prefetch of the next transmit buffer | 1.15 (0.91–1.26) |
| No prefetch of the mbufs in the receive ring (kept) | 1.31 (1.21–1.38) |

We guessed that taking cache lines from the NIC's threads was the cost, and that non-temporal stores would
avoid it. They gained nothing, on a machine whose host was busy:

| Variant | Rate |
|---|---|
| Ordinary stores | 0.89 (0.83–0.90) |
| The device transmits with non-temporal stores | 0.89 (0.82–0.92) |
| The NIC delivers with them | 0.91 (0.89–1.15) |
| The NIC polls the transmit ring every 2 µs | 0.85 (0.80–0.94) |
| Received packets are prefetched to L2, or as non-temporal | 0.85 (0.80–0.87), 0.89 (0.84–0.95) |
| They are prefetched for writing (kept; the gain is not established) | 0.98 (0.81–1.10) |

## Against eRPC

eRPC `de83dab3` ran on the same driver and back end, with one NIC thread per direction, 1,512-byte frames,
and buffers in transparent huge pages. Tuned, it has a pool cache of 256, 1,024 and 512 descriptors, and
prefetches each packet. Its 800 sessions end at five servers, and its requests are prefilled and stamped.
Both sides verify every reply. Runs alternated on eight CPUs of a machine with a load of 60 to 80.

| | tframe | tframe on the ring | eRPC | Tuned eRPC |
|---|---|---|---|---|
| 200–1,000 bytes, million calls/s | 0.59, 1.31, 0.77, 0.67, 0.82, 0.48 | 1.20, 0.77, 0.88, 0.97, 1.05, 1.08 | 0.68, 1.32, 0.81, 1.13, 0.80, 0.72 | 1.03, 1.72, 1.16, 1.06, 1.30, 1.15 |
| 4 MiB, Gb/s sent plus received | 10.1, 15.6, 15.2 | | 6.5, 6.9, 9.1 | 8.1, 7.9, 8.0 |

With 10,000 short calls a second beside two 4 MiB calls, tuned eRPC's round-trip p99 was 348, 362 and 562 µs
on a session of their own, and 6.6 to 125 ms on a shared one. tframe's one-way p99 was 89, 98 and 182 µs, from
`tframe bench` with a trace. That is not like for like: it crosses a 25 Gb/s link, with 6.7 Gb/s of long
messages in bursts against eRPC's continuous 9 to 12.

## What remains

Even on the ring, the engine is slower than tuned eRPC with its driver. The device and the driver take about a
quarter of the samples. The rest is flat, and largest at the prefetches of a peer's state and record, the
checksums and the copies. A message is copied twice, to its record and to the transmit buffer, because the
record outlives the buffer. Three million calls would need records that live in the device's memory, and a
peer's state in a few cache lines instead of about twenty.

## Rules of particular drivers

Each was checked against the source of DPDK 26.11, and none against a NIC. `drivers.rs` and `interrupt.rs` have them.

| Driver | Rule | Handling |
|---|---|---|
| `mlx5` | Disabling an interrupt only reads an event, and arming needs the count of events read | Disable before each enable. The test has a model of that count |
| `mlx5` | A fatal error is a removal event, sent only on request | Request it, and reopen the port |
| `iavf` on the 700 series, `bnxt` | Interrupts delay or miss packets | Poll. `busy_poll` needs no rule of its own, because other drivers poll well with a disabled interrupt |
| `ice` | Descriptors are written back after 4 µs | Pass `rx_low_latency=1` |
| `ena` | No TSO for IPv6 | Send single segments |
| `ena` | The watchdog needs `rte_timer_manage` on the logical core that started the port | Documented only |
| Linux `ice`, `i40e` | A rule matches whole fields, so the low bits of the source address cannot select an `AF_XDP` queue | `doctor` recommends one engine there, and an RSS context on `mlx5` |
| Any `AF_XDP` rule | It selects all TCP to an address | `docs/devices.md` recommends an address of its own |
| `i40e`, `iavf` | A lone packet is reported after up to 32 µs | Documented. `doctor` reports the kernel drivers' moderation |
| `vfio-pci` without an IOMMU; `ice` without its DDP package | The probe fails | The error names both. Neither is detected |
| `mlx5` with LRO; `ena` with over half of its channels | The XDP program is refused | The error names both |
| `ena` | Zero-copy needs frames of 4 KiB | Documented only. It gets copy mode |
