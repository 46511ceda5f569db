# Letting the kernel open connections

Version 1 sent its own SYN through a packet socket. With the port dropped by the receiver's nftables, or
ESP required by its IPsec policy, kernel TCP was blocked and framed messages still arrived in clear text.
Figures are wall-clock on veth.

## Three prototypes

Each ran in one Python process, through a router with strict conntrack. Latency is the median of 200
handshakes, three times, and includes the interpreter. The loss test dropped each of the first 14 packets once.

| Design | Handshake, ms | INVALID packets | With one packet lost | Per peer |
|---|---|---|---|---|
| Take over, and keep the socket with its input disabled (`IP_MINTTL`) | 0.28, 0.23, 0.27 | The stale RST of every close | All recover | A descriptor and 3.7 KB of slab objects |
| **Take over, and close the socket silently** | 0.43, 0.41, 0.47 | 0 | All recover | Nothing |
| Connect, reset, and send a marked SYN on the same 4-tuple | 0.36, 0.28, 0.28 | 0 | One position never recovers, with 301 INVALID packets | Nothing |

In all three, a lost SYN took Linux 1 s and a lost hello 0.21 s, so the dialer has its own timers. The third
design also keeps the marked SYN, and lets a load balancer choose another backend than the one that admitted the peer.

In the product, a first message takes 1.48, 1.64 and 1.28 ms against 0.65, 0.96 and 0.88 for version 1
(alternating, `spin_us = 0`, through `pipe`; a later message takes 0.3 to 0.5). The handshake has about two more
round trips and costs the initiator about twice the CPU. Timestamps take 12 bytes of each segment.

## Closing a socket silently

`TCP_REPAIR` needs `CAP_NET_ADMIN`, and on this kernel so does attaching a filter to a TCP socket, so neither
survives `drop_capabilities`. `SO_BINDTOIFINDEX` needs nothing. Bound to the loopback interface, the socket's FIN
and RST pass the host's conntrack and go no further. That matters: an entry that stays established admits a later
SYN on its 4-tuple past a new deny rule. The loopback interface does reach local peers, and IPv6 has no route through
it, so those sockets are bound to an absent interface and their entries stay.

That gap is now closed by one mechanism for all cases. Every socket is bound to the absent interface, and the engine
sends its own host a FIN and a RST in the peer's name through a raw socket. A RST alone would not do: conntrack reopens
a closed entry only after a FIN or a RST in the SYN's direction, and in the established state it requires the exact
acknowledged number, which depends on how many framed segments the socket has seen.

## Marks, VRFs and IPsec after NAT

With `fwmark 5 lookup 7` and a rule that marks the port, 452 packets took the default route. The mark that netfilter
sets cannot be read from the socket, so each handshake queries the route for every mark that a rule names, and for the
socket's bound interface. Any other next hop keeps the connection in the kernel. Refusing on any mark rule would have
ended framing on every host with a transparent-proxy rule. This kernel has no VRF or GRE device, so neither was run.

IPsec policies apply after NAT, and the translated addresses are known only once the device has seen the offer. Asking the
driver again would add a step to each handshake, so a translated connection on a host with any policy stays a stream.

## Finding the connection on the device

The offer has a constant prefix for the filter and echoes a nonce. Matching by nonce instead of by address
makes NAT in the output chain work, with or without tcx. Framed packets put the timestamp option before its
NOPs, so one word still separates them from Linux's packets, with no table of flows.

Seeing the offer does not show that a connection is unprotected: in tunnel mode the kernel passes decrypted packets
to packet sockets again. The endpoint therefore follows the XFRM policies itself. This kernel has no ESP, so that
was tested with policies only.

Next hops were cached per address, and the first packet went through a raw socket. Both ignored routing rules on
ports (984 packets on the wrong route). A flow's first packet now makes one synchronous query.

## Rejected on paper

| Idea | Reason |
|---|---|
| Verify framing by retransmitting acknowledged bytes, so that a failure keeps the stream | Firewalls may drop such segments, and it cannot test the segment size |
| Detect proxies by changed sequence numbers or windows | Firewalls that forward packets change both. PSH on an empty segment survives them, and no proxy |
| Prove an address claim by dialling from the listening port | NAT rewrites that port, conntrack refuses a SYN from the former responder, and `SO_REUSEPORT` weakens the exclusive bind |
