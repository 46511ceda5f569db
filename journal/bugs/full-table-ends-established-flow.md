# A full firewall table ends sends by address on an accepted flow (open)

- **Found by** a model-run fault test, on real processes.
- **Symptom.** 10 s after the firewall stops admitting entries, the side that accepted a flow fails every send to its peer's address as `unreachable`, with delivery `no`. The flow stays up, and carries the other direction, replies and sends by name.
- **Cause.** That side's proof of the peer's address lasts 10 s. Only a probe SYN or a dial renews it, and each needs a new entry.
- **Another trigger.** A `tcp_only` endpoint at its descriptor limit cannot dial either, so within 10 s its calls to a connected peer fail in the same way (found by a model-run test of the limits). A reserved descriptor could repair that case; the proof below does not cover it.

## The attempts

8e26932 renewed the proof over the flow. Silence at the address was not enough, because the address may have moved to a host that is down. So the peer that had last proved the address dialled this side, and reported the result on the flow. Three unanswered dials in a row counted as a full table. A refusal or another endpoint's answer ended the renewals.

It worked: 199 of 199 sends succeeded in both directions on one entry, 200 simulated schedules passed, and a move to a silent host still failed the sends. But a model-run test then moved the address while the firewall dropped the former owner's new connections. The former owner confirmed 77 to 80 messages more than 10.5 s after the move, in 3 of 3 runs, against none before. A wrong receiver is worse than an explicit failure, so the commit was reverted.

The second attempt renewed a proof after an unanswered probe, but only for an untranslated flow: the peer is bound to the address, and its packets come from that IP address. 199 of 199 sends succeeded in both directions on one entry, in 3 of 3 runs, and a former owner behind NAT got no late message. But when the firewall forwarded the peer's own address to another host, the former owner confirmed a message 10 s after the move. It was not kept.

The third was a prototype with kernel sockets, through a router with strict conntrack, that dialled from the listening port. The connection returned 150 of 150 echoes in 15 s with a full table, and also 150 of 150 after the address had moved. Beside an exclusive listener the bind failed with `EADDRINUSE`. With `SO_REUSEPORT` it succeeded, but so did a second listener's, and the lease relies on the exclusive bind.

## Why it cannot be repaired

Take a run with a full table, and the same run in which the firewall also starts to forward the address to another host. That rule applies only to new connections, and none passes. So every endpoint receives the same packets in both runs, whatever the protocol is. Either the sends fail in the first run, or the former owner gets them in the second.

The guarantee permits the latter only on a connection that was dialled at the address. One in each direction takes two entries per pair, which breaks another guarantee and halves the pairs that a table holds. Sends by name need no proof.

**Tests.** The expected failures are `test_full_firewall_table_fails_only_new_pairs`, `responders_send_by_address_with_a_full_table` and `accepted_connection_carries_addressed_messages_with_a_full_table`. `test_former_owner_gets_no_message_while_no_connection_reaches_the_new_one` is the second run.
