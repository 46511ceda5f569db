# Fallback against plain kernel TCP

Fallback should be no slower than the `tcp` baseline, which uses the same sockets but has no
checksums, receipts or deduplication. It ran at 0.5 to 0.95 times that rate.

Figures are from `tframe rate --fallback`, wall-clock, in alternating runs of 0.4 or 0.6 s on 12 CPUs
of a shared virtual machine. One binary varies by 30% between runs, so only ranges that do not overlap
establish a gain.

## Long messages

Gb/s per core. Each row adds one change to the row above.

| Change | 64 KB, 1 peer | 64 KB, 1,000 peers | 4 MiB, 1,000 peers |
|---|---|---|---|
| None | 16.8, 15.0, 13.6 | 9.2, 9.4, 9.6 | 12.1, 12.1, 14.1 |
| Edge-triggered epoll, and at most about 192 KB read per poll | 13.8, 13.9, 15.5 | 6.2, 6.8, 5.2 | 11.4, 13.8, 12.6 |
| No message checksum on streams, where records cover every byte | 15.4, 21.7, 16.8 | 8.6, 7.8, 8.5 | 13.6, 11.4, 16.4 |
| 16 KB records and a shared write buffer | 16.2, 21.7, 20.6 | 8.4, 7.8, 8.8 | 16.4, 11.2, 16.4 |
| Queries after 160 ms, and receipts in the data's write (measured together, later) | 14.3, 15.7, 21.3 | 18.4, 19.3, 18.2 | 19.0, 18.7, 3.7 |
| XXH3 with AVX-512 (later) | 16.6 to 23.4 | 27.6, 20.4, 26.2 | |

Wrong guess: that announcements and grants were the extra writes at 64 KB. Such a message has
neither. The kernel's counters showed 14- and 25-byte segments, each followed by a delayed ACK or a
loss probe. They were queries: a round of 1,000 calls takes 45 ms, and a sender asked after 20 ms. The
read budget made that worse, because replies then waited unconfirmed in their sockets.

The cost: the first message that a full receive queue drops on a stream is resent after 160 ms instead
of 20 ms. Later drops are not delayed.

Two runs of about a hundred were four times slower than the rest (3.7 above, and 4.3 with one peer).
Thirty repeats did not reproduce it, and the cause is unknown.

## The checksum

`twox-hash` stops at AVX2. The AVX-512 path gives the same values. Nanoseconds for a cached input:

| Bytes | `twox-hash` | One accumulator | Separate sums of data and products (kept) |
|---|---|---|---|
| 700 | 20, 20, 20 | 21, 21, 22 (against 30 in that run) | 13, 12, 12 |
| 8,192 | 194, 199, 201 | 190, 189, 188 | 68, 71, 73 |

The first version had two dependent additions per stripe. The path has its own crate because choosing
it needs `unsafe`, which the protocol crate forbids.

## Other options

| Option | Result | Kept |
|---|---|---|
| Prefetch the peer before its read | 700 bytes, 1,000 peers: median 153,000 to 158,000 messages/s, within noise | Yes |
| Writes of 32 KB, so that both sides copy at once | 64 KB: 15.2 to 18.0 with one peer, 11.6 to 12.0 with 1,000 | No |
| Read an only stream without asking epoll | 700 bytes: 115,000 to 123,000 messages/s against 104,000 to 113,000 | No: it helps only with exactly one peer |
| reno instead of the system's BBR | 1,000 peers, medians of five: 0.98 of `tcp` instead of 0.91 at 700 bytes, and 1.02 instead of 0.80 at 64 KB | No: it overrides the operator's choice and fills switch buffers |

What remains at 700 bytes is cache misses on the session, about a tenth of the core. At 64 KB it is
one hash and one copy on each side, which the baseline does not have.

## Result

Medians of five alternating runs of 0.8 s, as a share of `tcp`:

| Peers | 32 bytes | 700 bytes | 64 KB | 4 MiB |
|---|---|---|---|---|
| 1 | 0.95 | 0.84 | 0.88 | 1.05 |
| 1,000 | 0.97 | 0.94 | 0.89 | 1.35 |
