# The daemon

Each embedded process needs two capabilities and spins a core of its own, and only one can own a DPDK port. The
daemon must remove those limits, keep every promise, and trust no client.

## Where the engine runs

| Option | Assessment |
|---|---|
| The daemon forwards packets, and engines stay in the applications | Not built. Every promise would hold unchanged. But a client would write its own TCP headers and the link's schedule, so it could ignore grants and flood the link |
| One engine for all clients | Not built. Names, budgets and failures would need separating throughout the core, and one panic would end all clients |
| One engine per client, in the daemon | Chosen. It is the embedded poller and the adapter, with a device that has only the client's ports. Clients share the device and the `Link` |

## Decisions

- **The client accepts and connects, and passes each socket.** The first plan was a stock of unconnected sockets.
  A client can clear `O_NONBLOCK` on a socket that it has passed, and `accept` and `connect` have no per-call flag, so it
  could have blocked a worker. Reads and writes use `MSG_DONTWAIT`. For the same reason wake-ups use the
  control socket, not a shared eventfd.
- **An engine runs only within 100 ms of a sign of life from its application.** Otherwise a stopped process would
  defend its name against a successor. A special case in the identity challenge was the alternative; suspending the whole engine
  needs no change in the core, and peers see what they see of a stopped embedded process. Pings are on demand, so an idle client
  causes no periodic work.
- **Submissions carry deadlines.** With a relative timeout, a daemon that resumed would send a message whose
  timeout the client had already reported. An expired send keeps its budget until the daemon answers, which bounds the
  client's memory during a pause.
- **A new engine starts its generations far from the previous one's.** Both would give their first peer the same
  identifiers, so a reply to a request from before a restart would have answered another caller.
- **Long payloads have a second queue,** and their records stay in the first. The sender's identity is therefore resolved in
  order. `Cancel` and `ShutDown` wait behind the payloads. Zero-copy buffers were not built: the engine would
  checksum and retransmit memory that the client can change.
- **An `Endpoint` relays through its background thread.** Its handles keep their queues across a restart of the daemon, and timeouts and
  reattachment exist once, in the attached poller. It costs about 2 µs per round trip.
- **The packet device takes all ports of an address** and has no tcx bypass, whose program lists fixed ports.

## Measurements

Wall-clock, on 8 cores of an otherwise saturated machine; `docs/daemon.md` has the final table. In thousands of
calls a second with 800 peers, from single runs of the development profile:

| Change | Embedded | Attached | Client waiting |
|---|---|---|---|
| First version | 643 | 311 | 31% |
| 64 completions per poll | 429 | 334 | 30% |

The guess was that the client and the daemon took turns on whole batches. The waiting share did not move, so that was not
the limit, and the gain is within the noise. Reusing long buffers changed nothing measurable either (120 and 122 calls a
second at 4 MiB). A profile shows that the daemon's core is the limit: it does the embedded engine's work, copies each packet
to its client's queue and each payload out of shared memory, and decodes a second command per call for the receipt. At 4 MiB,
42% of it is `memmove`. Not tried: lending packets directly when a batch is for one client, merging receipts, and
copying long payloads without the queue's intermediate buffer.

## What the tests found

- Two runs of three fault schedules, 1,800 faults and 3.7 million messages in all, broke no promise.
- Peers of a killed application took 306 ms to notice if it had opened the connection. The daemon sent RST-ACK, after which a
  responder waits for a redial. An RST without ACK brought that to 7 ms.
- The full load without faults on DPDK's `af_packet` driver failed 2 of 200,000 messages, both over 2 MB, at a load
  average of 80. Embedded endpoints were as slow there (median for such messages 6.1 s, attached 5.5 s), and on free cores both took 0.1 s.
  That test needs its cores.
- The `client_memory` fuzz target ran 71,585 inputs in two minutes, with overflow checks, and found nothing.
- Loom first reported a lost wake-up. It leaves a store and a concurrent swap unordered, which the memory model
  does not, so the model turns stores into swaps. Removing the producer's fence or its release ordering fails the check.
  Weakening its load of the consumer's position does not, presumably because that fence follows before any reuse.

## Identity across a restart of the daemon

A superseded process became the youngest incarnation of its name when its daemon restarted, and delivered 50 of 50
messages while its successor was paused. The client now keeps its start time and the fences that its engines learn,
and gives both to each new engine.

The age alone locks the process out: its next incarnation states the same start as the incumbent, and is not younger.
A new field in the hello could order them. Instead the incarnation has 44 bits for the process and 20 for its attachment
count, which costs no bytes. Two processes of one name share those bits with probability 2⁻⁴⁴. The client passes a key
that the daemon hashes, and not the incarnation, because the daemon looks up a client's status by incarnation.
