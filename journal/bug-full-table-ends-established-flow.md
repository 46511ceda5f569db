# A full firewall table ends sends by address on an accepted flow (open)

- **Found by** a model-run fault test, on real processes.
- **Symptom.** 10 s after the firewall stops admitting entries, the side that accepted a flow fails every send to its peer's address as `unreachable`. The flow stays up and carries the other direction.
- **Cause.** That side's proof of the peer's address lasts 10 s. Only a probe SYN or a dial renews it, and each needs a new entry.
- **Attempts,** all on paper:

| Proof | Why it was rejected |
|---|---|
| An echo on the flow, while probes get no answer | The flow comes from a dial port, and a translation keeps it on its first host. If the address has moved, its messages would reach the former owner for as long as the table is full. That is a wrong delivery, where today's result is an explicit failure |
| Keep one probe's or dial's entry alive | Two entries per pair, which halves the mesh that a table holds |
| Let the accepting side's dial replace the flow | The other side then needs the proof |
| Dial from the listening port, so that the flow has both addresses | Sound, but it needs simultaneous opens and a rule for NAT, and leaves no second port after an unanswered SYN. It is a redesign of the handshake |

- **Test.** `accepted_connection_carries_addressed_messages_with_a_full_table` in `crates/tframe-proto/tests/connections/redials.rs` is an expected failure.
