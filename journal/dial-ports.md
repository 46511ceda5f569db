# Letting any port carry a flow

## The problem

Only 28 reserved ports could carry a flow, and a firewall can make each of them useless for an address for minutes. So the
dialer [rationed them](dial-policy.md#source-ports). One lost SYN cost two more connections, one from an ephemeral port to find the peer and one for the flow.
A rule on recent 4-tuples used the ports up in 20 restarts, and behind a hashing load balancer none of them might select the backend.

## Options

The plan was to keep each dialled socket with its input disabled, so that no port is reserved. The packet socket's filter can follow the ports without
capabilities, but the kernel compiles a new program at each change. Wall-clock medians of 100 `SO_ATTACH_FILTER` calls on one socket, with a binary
search over the ports, in three runs on a busy machine:

| Ports | 8 | 32 | 64 | 256 | 800 | 1,200 |
|---|---|---|---|---|---|---|
| Time, µs | 191–201 | 211–304 | 233–263 | 375–555 | 850–1,300 | Over the limit of 4,096 instructions |

Each engine has its own socket. A whole new pair costs 780 to 980 µs of CPU at both ends together.

| Option | Result |
|---|---|
| A port and a kept socket per flow | Rejected on these figures: with 800 peers and eight engines, each dial would stop an engine for 7 ms. It takes a descriptor per peer, and [each close sends a stale RST](kernel-handshake.md). Claim probes and pings have no socket, so they would still need reserved ports |
| The same, with an eBPF filter or none | The first needs `CAP_BPF`. With the second, every endpoint on an address receives the packets of all |
| A fixed class of ports in the filter, bound lazily | On paper: no change of the filter, but endpoints that share a class receive each other's packets, and a rule that records SYNs uses up any class |
| Open further ports before dialling from them (dd5ce1c) | An outage would change the filter twice a second, so it was still waited out on ephemeral ports, and ended with a second connection |
| **Bind a new port for each retry, and add it to the device only when it is answered** | Chosen. Waiting changes no filter, and the answered connection becomes the flow |

Alone, the last option would leave every flow on a port of its own after a partition or a rolling restart. Two rules prevent that. Dials to different addresses share the
newest port, so an outage of any number of peers ends on a few. And a refusal leaves no stale firewall entry, so three of four refused dials are followed by a reserved port.

The tcx and XDP programs and the DPDK classifier read the ports from shared memory, which needs no system call. An attached endpoint passes the new port's socket to the daemon with
the connection. The marks, the rationing, the search for a usable port and the optional ports are deleted, and an endpoint reserves 12 ports instead of 32.

## Wrong guesses

- **That the first dial after an outage may as well win.** If the former responder's does, the other side must prove its address again, and a drain can [end before that](bugs/drain-dials-before-sender.md). Three tests failed. The responder
  used to wait 200 ms between its two connections, and now waits before its hello, for a whole interval of the initiator's dials.
- **That new ports make the handling of `setuid` needless.** Every first dial would take a port of its own, and the 65th peer would stay on kernel TCP.
- **That extra subflows retire promptly.** Only the four ports of its test had bounded them under a reconnect per second. Their drain now ends after 50 ms instead of 1 s.
- **That this ends [the collision with masqueraded connections](bugs/masquerading-reuses-flow-tuple.md).** NAT avoids the entries of conntrack, and ignores sockets.

## Results

One of four ECMP paths drops every packet between a sender and 100 receivers. In one wall-clock run no session fell back and the longest stall was 0.03 s, against 2.84 s on kernel TCP.
That includes [flow pings](leaving-a-failed-path.md); the ports' share was not measured apart. Behind a firewall that drops the SYNs of all reserved ports, a flow opens after one
answered SYN: embedded, after `drop_capabilities`, without `CAP_BPF` and attached. An attached client is now also framed after `setuid` if its daemon lacks `CAP_CHOWN`.
