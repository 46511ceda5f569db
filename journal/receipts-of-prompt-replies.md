# Receipts of prompt replies

**Problem.** With 799 Zipf peers, about a tenth of the calls are followed by no other message to that peer within 1 ms. The receipt of each such
reply took a timer and a packet, on state that had left the cache. At a low rate it also woke both hosts once more for every call.

The delay could not simply grow, because the replier's probe timeout includes it.

| Option | Result |
|---|---|
| 4 ms for every reply | p99 162 and 151 µs against 187 and 214 on the rig, but a lost reply waits 4.5 ms longer |
| An ACK after 1 ms, and the receipt later | Not built. It saves no packet and no wake-up |
| **8 ms for a reply that carries its request's first acknowledgment** (kept) | See below |

If such a reply is lost, so is the acknowledgment, and the caller repeats the request after its own probe timeout, which has no delay to allow for. The
duplicate makes the reply's probe due at once. A later reply keeps 1 ms. No frame or flag is new: the record uses the policy that receipts of replies had.

| Wall-clock rig, three alternated runs each | 1 ms | 8 ms |
|---|---|---|
| Packets per message, eight cores | 1.44, 1.41, 1.39 | 1.37, 1.35, 1.36 |
| Utilization on six cores | 0.40, 0.52, 0.63 | 0.59, 0.69, 0.61 |

**Cost.** The `Confirmed` event of such a reply comes up to 8 ms after it, and its server keeps the record for as long. If a pure ACK repeats the
acknowledgment before the caller's probe, a lost reply waits for its own timer, which is 12 ms longer than a request's.
