# Identity

## The problem

Outside tests confirmed messages at the wrong endpoint in six ways: clones shared a default name, a
forwarded address stayed with its old server, an address followed a name to another host, a paused
predecessor displaced its successor (also after an eviction), and a stranger took the name of a client
whose idle flow had been closed. One object stood for a name, its addresses and its session, and random
incarnations had no order.

Now a subflow belongs to one incarnation for life, holds at most one address, and a pure registry makes
every decision. The engines only carry them out.

## Default names

| Option | Problem |
| --- | --- |
| Address and machine ID | Containers from one image collide |
| Also the boot ID and the network namespace's cookie | Virtual machines restored from one snapshot collide |
| A stable name that the receiver disambiguates | A paused clone and a restarted process look the same behind one NAT |
| **Address and incarnation** | The name changes at a restart, so whoever needs it to last must set it |

## Order

The first draft allowed the lease's 2% of drift. After a day that leaves starts an hour apart unordered,
so the allowance is 0.05%. The second draft refused an unordered newcomer until the incumbent was
forgotten. The fault simulator found the lockout: two starts 324 ms apart, a 700 s outage, and the
survivor was refused for ten minutes. No rule is both safe and live there. Drift now only spares a
likely older newcomer from being fenced while the incumbent answers; once that is silent, the ages decide.
A fencing token removes the guess.

## Revocation on several engines

Asking each engine and waiting for its answer needs a protocol, and misses messages that already wait in
an application's queue. Instead all sessions of an incarnation raise one atomic lease end before their
own. Revoking is a compare-and-swap that succeeds only after that time. It costs one atomic operation per
echo, and nothing per message.

## Secrets

| Option | Problem |
| --- | --- |
| A random secret per session | A peer that has forgotten it looks like an impostor, and simultaneous dials make two |
| Diffie-Hellman between incarnation keys | Tens of microseconds on an engine per handshake (not measured here), for less than TLS gives |
| **A secret derived per peer, masked once the peer's is known** | The first contact is trusted |

## Model checking

`connection/registry/model.rs` runs real registries under stateright: a predecessor, a successor, a clone
at the successor's address, and a receiver that disconnects, forgets or restarts. It covers every
interleaving of three dials (two at a time), two leases and one fault: 1,092,139 states with one name and
1,954,072 with default names. Clocks do not drift in it.

It found one bug. On one address a newcomer was accepted unless it was older by more than 2% of its age,
because it holds the exclusive bind. An older clone got in that way. It must now be able to have started
after the incumbent's handshake.

## Found by fault testing

| Fault | Fix |
| --- | --- |
| An endpoint that advertised another's address delivered its messages for it to itself | It loops back only once it has been dialled there |
| A load balancer's old backend redialled, and got what had been sent into the dead connection. I had assumed that a sent message may finish on its session | `Missing` sends it to whoever holds the address |
| A draining peer was killed, and sends to it were refused until a keepalive 10 s later | 100 ms keepalives after `Closing` |
| Dead peers kept `max_peers` full | A refused newcomer causes 16 connections to be probed |
| With several engines, eviction ran on to newcomers that awaited `Bind` | They are exempt, and a pending eviction makes room at once |
| Hosts behind one NAT saw each other's bound addresses, so their flows counted as undialable and filled the firewall (640 of 640 entries; now 564) | The hello states both addresses |
| A superseded sender refused a live clone of the receiver that had told it | Only a later start is that receiver's successor |

## Lockouts and a stale lease, found from outside

| Case | Cause | Choice |
| --- | --- | --- |
| A paused sender's address moved to its successor on another host, and it still delivered a message | An echo plus holding time proves that the sender runs, not that it still has its address | A sender with an explicit name adds no holding time, and pays a round trip after 300 ms of silence |
| Token 2 delivered nothing while token 1 ran | The incumbent won by answering | The lease is not renewed for 600 ms after each attempt of the higher token. Revoking at once would let both deliver for one lease; refusing renewals for good would lock the name if the newcomer died |
| A receive-only client behind NAT never returned after 60 s, or after its server's draining restart | It redialled for 60 s, and not after an orderly close | It redials without end. One such dial per 10 ms and engine bounds the cost of dead servers |
| A replaced DNAT backend was unreachable for 180 s | Each refused dial refreshed the old translation of its port | A refused dial changes the port |
