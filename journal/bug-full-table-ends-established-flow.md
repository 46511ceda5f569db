# A full firewall table ended sends by address on an accepted flow

- **Found by** a model-run fault test, on real processes.
- **Symptom.** 10 s after the firewall stopped admitting entries, the side that had accepted a flow failed every send to its peer's address as `unreachable` (99 of 199). The flow stayed up and carried the other direction.
- **Cause.** That side's proof of the peer's address lasts 10 s. Only a probe SYN or a dial renewed it, and each needs a new entry.
- **Fix.** After an unanswered dial, the peer that last proved the address is asked over the flow to dial this side (`TestTable`). If three such dials get no answer, while their results arrive on the flow, the proof is repeated. A refusal or another endpoint's answer at the address ends that, and so does the end of the flow. Probes and dials continue, so a move is still found within 10 s once the table has room. These dials no longer start the search for unused flows to close.

| Option | Result |
|---|---|
| An echo on the flow, while probes get no answer | Not built. An address that has moved to a host that is down is silent too, and its messages would reach the former owner |
| Keep one probe's or dial's entry alive | Not built: two entries per pair |
| Dial from the listening port | Not built: NAT changes the port |
| **The peer's dial as a control** | This side is known to run and to accept that peer's dials, so only the firewall explains their loss. The results interleave with the dials, which excludes an outage |

**What no fix can change.** Take a run with a full table, and the same run in which the firewall also gets a rule that forwards the address elsewhere. The rule applies only to new connections, and none passes, so every endpoint sees the same packets in both. A system that delivers in the first run therefore delivers to the same peer in the second. No other endpoint answers the sender at that address, and a connection that was dialled there behaves in the same way.

- **Cost.** Two extension frames, and three SYNs of the peer per renewal. After 10 s without a message, the next one waits for about 0.8 s while the table is full. The peer needs protocol version 4.
- **Tests.** `crates/tframe-proto/tests/connections/full_table.rs`, of which three check that a former or false owner gets nothing, and `test_full_firewall_table_fails_only_new_pairs`. On real processes, 199 of 199 sends succeed in both directions.
