# Keeping a flow's next hops as kernel TCP does

Kernel TCP does two things for a live connection that a framed flow omitted.

## A gateway that stops answering ARP

A router can forward while its control plane restarts. Kernel TCP confirms its neighbour entry with each acknowledgment of new
data, so it sends no ARP request. The kernel never saw a flow's acknowledgments: the entry became stale, its probes
failed, and every framed send failed 28 s after the last answer.

| Option | Verdict |
|---|---|
| `MSG_CONFIRM` on the packet that verifies a stale entry | No evidence: a gateway with a new hardware address would never be noticed |
| Keep the last hardware address after the entry fails | Flows survive, but the kernel's entry stays failed, so no new connection or fallback can open |
| Confirm every flow's neighbour periodically | Three system calls per neighbour and interval; 800 on-link peers would take milliseconds from a core |
| Set the entry through netlink | Needs `CAP_NET_ADMIN`, which `drop_capabilities` removes, and the RTNL lock |
| **Confirm a stale entry when the verifying packet's sequence number is acknowledged** | Chosen, and the only one that was built |

The verifying packet starts the kernel's 5 s delay. The route thread confirms the entry with an empty `MSG_CONFIRM | MSG_PROBE`
send on a UDP socket, which reaches `dst_confirm_neigh` and transmits nothing. The first version confirmed at once, and
failed: the kernel's timer fires slightly over 5 s after the packet, and accepts only a confirmation of the last 5 s. In a
namespace, a confirmation after 1 ms left the entry in `PROBE`, and one after 100 or 750 ms made it `REACHABLE`. It now waits
750 ms, which exceeds the timer wheel's granularity.

While no entry is stale, the cost is one
indirect call per transmission. The check precedes a transmission, so an acknowledgment that nothing follows confirms
nothing; a receipt is itself acknowledged, so every confirmed message has such a transmission.

## IPv6 flow labels

Linux gives each connection a random label, and its default multipath hash includes it. Framed packets had label 0, so a flow to an
anycast address reached another backend than its handshake, and fell back.

| Option | Verdict |
|---|---|
| Copy the handshake's label | No socket option returns an automatic label, and the kernel changes it at a retransmission timeout |
| Set an explicit label per dial | Keeps a path per connection, but a redial or a fallback stream then reaches another backend, and the session ends |
| **Label 0 on every socket (`IPV6_AUTOFLOWLABEL`)** | Chosen |

The price: a router that hashes only addresses and the label sends all connections between two addresses one way, so
clients that share an address share a backend, and another port selects no other path there. Flows already had that
property. With `auto_flowlabels=3` the kernel ignores the option (`ip6_make_flowlabel`).

`checker/tests/test_next_hops.py` has both cases, and checks that unacknowledged packets confirm nothing.
