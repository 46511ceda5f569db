# Wire format: records instead of checksummed frames

The starting design gave each frame its own checksum and each packet a lease token. The tag in the
window field was kept as designed. Three things changed before the first measurement, on arithmetic.

| Question | Options | Choice |
| --- | --- | --- |
| Checksum unit | Per frame: 8 bytes and one hash for each 32-byte message, and for each receipt. Per segment: one of each | Per segment, the *record*. A segment is lost or damaged as a whole, so nothing is given up |
| Binding to session and position | Seeded XXH3, which derives a 192-byte secret above 240 bytes of input. Unseeded XXH3, xor a mix of key and position | Unseeded. The key comes from the recipient's hello, so it also proves that the handshake is fresh |
| Long checksum | A streaming hasher, with about 500 bytes of state per message. A chain over 8 KiB blocks, with 16 | The chain. Both sides hash the contiguous prefix while it is in cache |
| Integers | Fixed 64-bit fields: about 35 bytes per short message, 2.2% of a 25 Gb/s link. Truncated numbers, which need a window. Variable length | Variable length |
| Lease token | In every record, 8 bytes. A frame every 50 ms | The frame |

## Sharing the port with the kernel

| Option | Problem |
| --- | --- |
| The kernel makes each handshake, and the engine takes the flow over | A descriptor per peer, and a second handshake for the ring and the simulator |
| The listener drops windows of 32768 and above | Behind a window-rewriting middlebox the kernel sees framed packets and resets them |
| The listener drops packets without timestamps | Option stripping breaks fallback |
| **PSH on every framed packet without payload** | None found. The listener takes only unmarked SYNs and bare ACKs, and the accepting side sends first |

Wrong guesses, both found by the outside checker:

- "The accepting side sends first" hung for 1 s per attempt behind Linux's SYN proxy (4.2 s to the
  first message), because the listener completed the connection only on a further packet. A padding
  record after 20 ms brought that to 0.04 s.
- A single RST was expected to close a conntrack entry. It does so only at the peer's exact
  acknowledgment number or directly after a packet from the same side. With the entry left open, a
  redirect to HAProxy took 1.65 s. An ACK before the RST, and a new port after a failed round, made
  it 0.21 s.

## Acknowledgment delay in the record

A reply's receipt waits 1 ms for other traffic, and that receipt's own acknowledgment would be one
more packet. The sender states the permitted delay in two flag bits, so it also knows which timeout
to use. `lanmark`'s short traffic takes 1.00 packets per message at 64 hosts (simulated).

## One repair mechanism above TCP

A message can lack a receipt because its path was replaced, the receiver's queue was full, or a
merged packet claimed its position. Resending everything on a new path would repeat delivered long
messages, and refusing at a full queue would need a third state per message number. `Query` and
`Missing` serve all three cases, at the cost of one round trip after a path change.
