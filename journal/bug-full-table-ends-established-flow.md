# A full firewall table ends sends by address on an accepted flow (open)

- **Found by** a model-run fault test, on real processes.
- **Symptom.** 10 s after the firewall stops admitting entries, the side that accepted a flow fails every send to its peer's address as `unreachable`, with delivery `no`. The flow stays up, and carries the other direction, replies and sends by name.
- **Cause.** That side's proof of the peer's address lasts 10 s. Only a probe SYN or a dial renews it, and each needs a new entry.

## The attempt

8e26932 renewed the proof over the flow. Silence at the address was not enough, because the address may have moved to a host that is down. So the peer that had last proved the address dialled this side, and reported the result on the flow. Three unanswered dials in a row counted as a full table. A refusal or another endpoint's answer ended the renewals.

It worked: 199 of 199 sends succeeded in both directions on one entry, 200 simulated schedules passed, and a move to a silent host still failed the sends. But a model-run test then moved the address while the firewall dropped the former owner's new connections. The former owner confirmed 77 to 80 messages more than 10.5 s after the move, in 3 of 3 runs, against none before. A wrong receiver is worse than an explicit failure, so the commit was reverted.

## Why it cannot be repaired

Take a run with a full table, and the same run in which the firewall also starts to forward the address to another host. That rule applies only to new connections, and none passes. So every endpoint receives the same packets in both runs, and nothing on a flow from a dial port can prove the address. The attempt also lost its proof whenever a pause replaced the flow.

A fix needs an entry whose own 4-tuple has the address, so that the peer answers there for as long as the entry lasts. Two are untried:

| Option | Cost |
|---|---|
| Keep a dialled connection in each direction | Two entries per pair, so the table holds half as many pairs |
| Dial from the listening port | A redesign of the handshake, for simultaneous opens and unanswered SYNs. NAT may change that port |

**Tests.** The expected failures are `test_full_firewall_table_fails_only_new_pairs`, `responders_send_by_address_with_a_full_table` and `accepted_connection_carries_addressed_messages_with_a_full_table`. `test_former_owner_gets_no_message_while_no_connection_reaches_the_new_one` is the second run.
