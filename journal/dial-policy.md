# When to redial, from which port, and when to fall back

Version 1 took silence for blocked framing, so pauses caused fallbacks. It took unanswered dials for a full
firewall table, and closed healthy flows. Figures are wall-clock from the outside checker on a busy machine, unless simulated.

## Evidence for a fallback

Only a framed failure directly after a success of kernel TCP counts. That replaced the doubling of timeouts under overload.

| Rule | Result |
|---|---|
| Stream at once after a stall and a prompt redial | Rejected on paper: an outage that ends between the last retransmission and the stall looks the same |
| Two failed verifications | 0.64 to 0.77 s for a drop under load, and 1.13 s once for a whole 4 MiB message; 732 ms for 1,000 simulated hosts |
| **A stall and one failed verification, or two** | 636 ms simulated |
| A replacement flow that is damaged at once counts too | Fixed a simulated 1.14 s, where GRO merged a split record during the verification only |
| Wait eight round trips, and allow six slow handshakes | 1.31 s behind a proxy with 5 ms of delay. Now three and three |
| One attempt above a round trip of 15 ms, and a round trip before the 4-tuple is reused | Two or three attempts took 3 s with 15 ms of delay. After 3 ms, the kernel answered an old ACK with a RST, which ended the new conntrack entry in 3 of 64 runs |
| No attempt if, on such a path, the offer takes three of the kernel's round trips | With 20 ms of delay, a short first message fell from 1.04 to 1.12 s to 0.43 and 0.48 |
| The decision lapses after 2 s | Fixed dials that started on TCP minutes after a block |

## Source ports

Suricata keeps the entry of an unanswered SYN and refreshes it at each retry, but only a dial port can carry a flow.

| Rule | Result |
|---|---|
| Two dial ports per outage, then ephemeral ports | Messages recovered. After four outages all eight ports were stale, and the pair stayed on TCP |
| One per outage, avoided for 130 s; ephemeral first once half are marked | Framed after 0.09 to 0.27 s behind Suricata. In simulation, heavy loss marked all ports and stopped the probes |
| **The same, and probes reuse the newer half of the marked ports** | Those schedules pass |

A stalled handshake also changes the port, among four: Linux's SYN proxy locked out one run in eight.

By calculation, 936 clients of one dead host would leave tens of thousands of half-open entries from ephemeral
ports. The kernel sends no RST for an unanswered SYN, so the driver sends one with sequence number 0.

## Failover

| Change | Worst query through a drain, ms | Through SIGKILL |
|---|---|---|
| Fail-fast messages fail when a dial does | 218 | 278 |
| They fail until a dial succeeds, and the listeners have the highest descriptors | 3.6 | 77 |

A starting or dying process holds its port without answering. The kernel releases descriptors from the highest
down, and each packet socket waits for an RCU grace period. The two changes were measured only together.

## A full firewall table

With the heuristic deleted, the simulated table stayed full of idle flows and new pairs could not connect. A fixed idle
timeout would cut off peers that cannot dial back. An unused path is now closed only if test connections to its own
peer get no answer.

## Thousands of sessions at once

3,600 sessions on two cores first recovered in 2.6 to 9.9 s, with up to 5,481 messages on TCP. A limit of 32 dials did
not help, because its slots expire while the process waits for a core. Each pass started more handshakes than its
receive batch could finish, so they timed out behind each other. A pass now starts two dials and two accepts, and
after an outage the former responder waits 200 ms. Together these gave 1.4 and 1.8 s with no fallback, on cores shared with compilers.

Judging distance by the handshake's duration alone then put 4,985 messages on TCP again, so the kernel's round trip bounds it.
