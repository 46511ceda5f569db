# Storms of TLS handshakes

## The problem

An initiator abandons a silent dial after 500 ms, because a proxy or a lost host may never answer, and recovery must take under a second. The responder signed for its
connections in the order of their arrival. Once its queue was longer than 500 ms, [every signature was for an abandoned dial](bugs/handshakes-collapse-after-restart.md), and the redials kept the queue that long.

## Options

| Option | Verdict |
| --- | --- |
| Drop connections that have been reset, and keep the order | On paper, not enough. The oldest live dial has one interval between arrivals left, and in an overload a signature takes longer than that |
| Double the initiator's wait after each stalled handshake | On paper: the failed rounds cost up to twice the useful work, and recovery from a silent proxy takes up to 5 s |
| Back off after a stalled handshake | Not built. It lowers the rate of dials and leaves their order. It also adds to every recovery from a pause, during which no connection would wait in the peer's kernel |
| The responder sends its offer before the signature, and then keepalives | On paper: fair, but it needs a descriptor for every peer and a new wire version |
| **Read all first flights, and answer the newest** | Chosen. An abandoned dial costs an `accept` and a `close` |

At most 256 flights wait in an engine, and further connections in the kernel. The newest of them then has the time of 256 arrivals left.

## What the first version missed

It passed on real processes. With 799 framed senders and eight times the CPU costs, the simulator still collapsed: 125 messages were delivered. A pass read one or two batches of packets between
two flights, the senders' pings arrived faster, and the device dropped 28,476 packets, among them those that finish a handshake. Now packets come first: while the device has a backlog, one pass in 16 signs. All 799 are then delivered, with 2,411 flights where 2,397 are needed.

Wrong guess: that this was an artifact of the simulator, which charged for flights only after a pass. It now charges at once, and that alone changed nothing.

## Results

A server on one core is drained and restarted, and each peer then sends. The reference is the server's CPU time while the same peers first connected, 50 at a time. Wall-clock on a shared machine, one run each, with the first version.

| Peers and key | Share of the core | All are back after, s | CPU time, s | Reference, s |
| --- | --- | --- | --- | --- |
| 800 `tcp_only`, P-256 | A quarter | 2.8 | 0.68 | 0.66 |
| 800 `tcp_only`, RSA-4096 | All | 2.2 | 2.15 | 2.14 |
| 800 `tcp_only`, RSA-4096 | A quarter | 10.5 | 2.61 | 2.27 |
| 300 framed, RSA-4096 | All | 2.6 | 2.52 | 1.56 |

Before, 80 of 600 peers with RSA-4096 came back, and no further one in 20 s.

**Cost.** The order is not fair: a peer's chance in each 500 ms is the share of the dials that the server can answer. A storm holds up to 256 further descriptors per engine.
