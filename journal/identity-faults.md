# Identity and reconnection in the fault simulator

## Problem

Version 0.1.0 passed 199,999 of 200,000 seeds, and still delivered messages to the wrong server and from previous incarnations, and stayed disconnected after outages. The schedules had no such faults, and the checker believed the transport: it ordered incarnations by first delivery, accepted any process of the right name as an address's owner, and first looked for recovery 5 s after the faults. All figures are simulated.

## Design

- The checker judges by the plan: true start times, the host that owns each address, and the load balancer's backends at each time.
- Even seeds draw from twelve new kinds, with fewer of the old ones. Odd seeds keep their faults, so earlier failing seeds stay meaningful. Kinds that do harm in pairs are drawn together half of the time. One seed in eight forces extra subflows.
- A clone is a host with a one-to-one NAT in front of it. Several NATs in the fabric would have changed the network file for no further case.
- A long outage is inserted into an ordinary schedule, which also lengthens the faults under way. Idle virtual time costs almost nothing.
- `keep_half_open` follows the `SYN_SENT` and `SYN_RECV` states in Suricata's `stream-tcp.c`.
- Each host's clock has its own origin. Rates are equal, so drift is left to unit tests.

On the core of 0.1.0, 1,856 of seeds 0 to 9,999 fail (commit `f144ad3`, with `--identity`). By `--only`, of 300 seeds each:

| Kinds | Fail | Mostly |
|---|---|---|
| `containers,default-names` | 229 | `DistinctNames` |
| `load-balancer` | 81 | `Destination` |
| `failover` | 98 | `Destination` 60, `Incarnation` 38 |
| `name-collision,containers,small-tables` | 123 | `ReconnectInTime` 43, `LiveName` 12 |
| `false-address` | 227 | `Destination` |
| `stale-half-open` | 35 | `ReconnectInTime` |
| `long-outage,dial-blocking` | 3 | `ReconnectInTime` |
| `small-tables,replacement` | 94 | `ReconnectInTime` |
| `handshake-loss,blocking` | 0 | |

## The early timeout of seed 165145

The cause was in the simulator. A pass runs whole. After a pause, one core's pass lasted 59 µs and expired a 53 µs send of another core, whose next pass then read that outcome 1 µs after the resume. In fault schedules an endpoint's passes now run one after another, and the checker's allowance of 50 µs is gone. Without the allowance, 5 of 5,000 seeds failed before this change and none after it.

## What it found in the new core

| Commit | Failing seeds |
|---|---|
| New identity rules, old handshake | 146 of 10,000 |
| `f3eb88c`, kernel handshake | 25 of 10,000 |
| `2c6e55f` | 26 of 100,000 |
| `ef57d1b` | 1 of 200,000 |
| `0a4d7d5` | 0 of 200,000 |
| `50e5d53`, with other timing | 1 of 200,000 |
| `baa7e0f`, with probed claims and rationed dial ports | 2 of 200,000, open |

| Defect | Effect |
|---|---|
| A backend's own extra subflow borrowed the load balancer's address | Delivery to a removed backend |
| A redundant dial gave an advertised address to a connection from elsewhere | The same |
| Two starts that drift left unordered were never decided | The survivor was locked out |
| Dials to dead peers and busy paths held a small flow budget | Live peers unreachable for seconds |
| A fence matched a clone of the default-named receiver | Permanent lockout |
| Timers were armed only by transmitting | Timeouts 3 s late on a blocked link |
| Outages and stalls entered the estimates of capacity and service time | Long messages refused after 80 ms of a 10 s timeout |
| A subflow that gained its address after the handshake never redialled | Permanent failure |
| Dead extra subflows stalled one after another | Reconnection after 1.5 s |
| A falsely stated address was taken for a restart | Needless failures |
| Forced TCP outlived its address; a decision to fall back never lapsed | Permanent fallback |
| Streams closed behind a firewall that had forgotten them kept their dial ports | Fallback for minutes |
| Probes under lasting loss kept a half-open entry alive on every dial port | Fallback 15 s after the loss ended |
| Without SACK, one segment was repaired per timeout | A 2 s delay |

A wrong guess: seed 8267 forces TCP and ends that 33 µs later, so two commands that overtake each other looked like the cause. That race is closed, but the cause was the dial ports.

Each change of timing draws new rare cases. In seed 95280, two starts 13 ms apart were within the error of their last measurements, and the tie went against the true successor. The most precise measurement of each is now kept.

With operations in the mix, 9 of 200,000 seeds failed, five of them by leaving a session on kernel TCP:

| Seeds | Cause | Fix |
|---|---|---|
| 129054, 189166, and 189946 without the mix | Each subflow spared half of the dial ports during an outage, but each a different half | The marks belong to the address, and count dials in progress. With only extra subflows, half-open entries, blocking and a lost handshake packet, 4 of 8,000 seeds failed before and none after |
| 18868 | A policy change ended eight closing streams with FIN behind a flushed firewall, and the kernel kept their dial ports for minutes | A revoked stream is reset |
| 54709 | Forcing began on one subflow and ended through another. The first one's flag applied again when the peer restarted | The end clears all of the peer's subflows |
| 44735 | Each timeout repeated a record and the tagged segment behind it, which LRO merged every time | From the third timeout the record goes alone |

The simulator missed a duplicate delivery on a retired extra subflow, which the outside checker found.

## Checks that were narrowed

No check of 0.1.0 was relaxed. Three of the new ones demanded too much:

- A superseded sender may also refuse the next default-named process at the address of the receiver that fenced it.
- It need not do so behind an address translation, where that process cannot be told from a clone. Three matching rules were tried, and each either locked out a clone or missed a successor. Clones must never be confused, so the transport now matches only untranslated addresses.
- An application that does not read can exit before it sees that its endpoint accepted a successor. The sender's `Superseded` event then stands for that acceptance, provided that a true successor exists.

## Mutants

One build holds all mutants behind an environment variable; a build each would take 20 minutes. All 18 are caught, 14 of them within 200 seeds and the rest within 3,000. Two first attempts survived and were replaced by coarser ones:

- Session numbers taken from the subflow's generation, which nearly always increase too. The mutant now makes them decrease.
- Keeping an address when the peer reconnects. That needs a former backend that can dial its client, which the model's load balancer hides. The mutant now passes a disconnected address's messages to the peer's other connection.
