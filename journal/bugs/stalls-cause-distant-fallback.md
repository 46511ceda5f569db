# Stalls during a handshake cause a fallback above a round trip of 15 ms (open behind NAT)

- **Found by** a cold start of 500 one-core virtual machines, whose round trip rose to 30 ms under load and which stalled for 100 to 400 ms. 21% of the session ends fell back, and 46% with TLS.
- **Cause.** A distant peer gets one framed attempt, so that a fallback still takes under a second, and got none if its offer was as late as a proxy's. A stall of either process made the offer that late, or outlasted the attempt.
- **First fix.** The allowances for a proxy applied only if the hellos showed an address translation.
- **Second fix.** The one attempt no longer ends at a timeout. After 1.5 round trips of silence it continues while the stream is dialled from another port, and a responder that resumes answers it first. That answer cancels the other dial.

| Fallbacks in 300 first messages without NAT, simulated, with two stalls a second at each end and 1% loss | 2 ms | 10 ms | 30 ms | 60 ms |
| --- | --- | --- | --- | --- |
| Before | 0 | 0 | 111 | 189 |
| First fix | 0 | 0 | 13 | 23 |
| The attempt continues until it is verified | 0 | 0 | 2 | Not recorded |
| **Its first answer cancels the other dial** | 0 | 0 | 0 | 0 |

- **Rejected on paper.** A late answer to a ping would show the stall too, but not behind a firewall that drops pings, nor if the stall ends just after the timeout.
- **Cost.** A distant fallback leaves a second, closed firewall entry. In return it waits neither for pings nor for the first port.

## What remains

With translated addresses, a late offer still means no attempt. Deleting that rule gave 0 fallbacks behind NAT at 30 and 60 ms, but a proxy then needs two slow handshakes, which breaks the fallback within a second. So it stays.

| A first message, s (wall-clock, one run each), at a round trip of | 30 ms | 60 ms | 90 ms |
| --- | --- | --- | --- |
| Dropped segments, before the second fix | 0.30 | 0.57 | 0.92 |
| The same, after it | 0.21 | 0.41 | 0.62 |
| A proxy, with the rule on late offers | 0.19 | 0.38 | 0.57 |
| The same, without it | 0.37 | 0.73 | 1.25 |

Not tried: the offer could state its socket's TCP timestamp, which NAT preserves and a proxy does not.

**Tests.** `stalling_hosts.rs` in `tframe-proto`. `stalls_during_a_handshake_cause_no_fallback_behind_nat` is the expected failure.
