# Review of the core's layers

This is a language model's review of `tframe-proto` at 835f5cc and the commits just after it. The
model wrote none of the code under review. It read the six layers and the collections, and only a
sample of the tests. No person has checked the review, and its own fixes have had no second reader.

## Verdict

The five layers below the engine meet the design, apart from public fields. The engine does not yet:
it is one large type whose files all reach all of its state.

| Rule | Result |
| --- | --- |
| No import cycle | Met, and checked by `tests/layers.rs`. That test reads `use` declarations, so it does not see method calls or inline `crate::` paths |
| No shared context object | Met between layers. But `Engine` has 33 fields and 185 methods in 19 files, against 119 methods in 15 at 571d58f. Those files call each other in cycles, as `handoff` and `notices` do |
| Private fields | In part. `Subflow` is a record that the engine edits. The engine assigns `Dialer::state` in six statements, so those transitions are outside the dialer's tests. `Session` shares its fields among six files, and hides them from other layers |
| Plain data | Met for results (`Arrival`, `Verdict`, `Step`, `Ruling`). The record store, the receive budget and the counters are passed as separate mutable parameters |
| One table of timeouts | Nearly. The review moved ten more into `timeouts.rs`. Still outside are the acknowledgment delays in `wire/record.rs`, the bounds in `path/delays.rs`, three 1 ms terms in `connection`, and the tuning constants of balancing, buffer pools and congestion control |
| No global state | Met |
| Unit tests | Met for loss recovery, grant windows and the grant budget, dial policy, identity and the lease. `GrantScheduler`, `Reassembly` and `Outbox` have no tests of their own |
| No metaphors | Met. The library's last one is now `TransferQueue` |
| Extensible enums | In part. `SendError`, `FailureReason`, `PeerEvent` and `CongestionControl` are `#[non_exhaustive]`. `Event`, `Destination`, `Payload`, `MessageKind`, `PathKind`, `Delivery` and the driver's enums are not; the attribute would break existing matches |

## Defects fixed

Each has a test that failed before the fix.

1. **A lost outcome at shutdown.** An engine counted as drained while a send that it had accepted was
   in another engine's hand-off queue. That engine could then close, so the send had no outcome and the
   first engine never closed. An engine is now drained only once its send budget is empty, and a reply
   is refused once all engines are drained.
2. **A delayed `Bind` could revive an older connection.** A connection's rank ended with it. So a
   responder could report a message as missing on a second connection, lose that one, and then accept
   the first, with the message behind its `Bind`. If the sender had moved the message to another
   session, it would be delivered twice, or after a delivery `no`. All of it must happen within one
   lease. The rank now stays with the subflow. The test shows the acceptance in the registry; the
   duplicate was inferred, not reproduced. Comparing arrival times instead would need no rank, but
   would reject a flow that replaces a busy stream.
3. **Unbounded cancellations.** While delivery was paused, each `Cancel` frame queued an event outside
   every budget: 100,000 frames for one message queued 100,000 events. Beyond 65,536 queued outcomes
   they now count against the receive budget.

Reading found no defect in the shared lease, in refusals and shedding, or in the export of records to
another engine, and no panic from a peer's bytes.

## What remains

None of these was reproduced.

- `connection/takeover.rs` believes a peer's `has_separate_link`, which skips the check that the device
  sees the socket's bytes. The IPsec check and the framed verification still apply.
- `engine/handshake/exchange.rs` ends any flow on the 4-tuple of a segment that echoes a live nonce. A
  peer that can connect and also forge source addresses can end another peer's flow without its
  sequence numbers. The session survives.
- A `Refuse` that is lost with its path is not repeated, and a query for that number gets no answer.
  The sender waits for its timeout and reports `unknown`, which is safe but late.
- One `Query` frame can cost a walk over 65,536 ranges, and one `Missing` frame a scan of the outbox.
- `SendBudget` and `FairQueue` are indexed without the generation, so a new subflow inherits the
  undequeued charges and the paused state of the previous one at its index.
- The core does not validate `Limits`; `usize::MAX` for `max_peers` or `flow_budget` overflows. The
  library checks the ranges.

The next layering step is to move the handshake
table and its routes out of `Engine`, into a type that returns steps.

After the review, `Dialer::state` became private, `Event` became non-exhaustive, and an unknown refusal
code became an invalid frame.
