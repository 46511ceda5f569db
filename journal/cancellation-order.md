# One ordering rule for cancellations

## Problem

With several engines, a send and its cancellation are separate hand-offs, and a peer can move between them.

- **A cancellation hit a later send.** A `Poller` with four engines reused each tag after its outcome, and called
  `reconnect_all` every 50 ms. In three runs of 8 to 10 million sends, 487, 512 and 838 sends failed as `cancelled`
  without a cancellation; with one engine or unique tags, none did. Only a repeated copy of a cancellation compared
  times. The first command could be late too, when it had missed the owner.
- **A cancellation [missed its send](bugs/cancellation-misses-rerouted-send.md)** while the send's address moved to
  another subflow.

Both came from making a cancellation follow its send by [copies through each former owner](bugs/cancellation-overtakes-hand-off.md),
which had already needed [two corrections](bugs/cancellation-copies-multiply.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Compare acceptance times in every copy | Sends of one batch have equal times, so one of the two bugs stays |
| Document that a cancelled tag must not be reused | Breaks programs that use slot indices, and fixes no miss |
| A barrier through all engines before the cancellation | A send that leaves its subflow after the barrier needs a second one; three round trips per cancellation |
| Record each open send's engine and subflow, and send the cancellation that way | Complete, but every send pays for an index by tag and a stored destination |
| A shared list of cancellations that each owner checks | Complete, but nothing says when an entry may go, except the longest timeout |
| **Serial numbers, and rerouting only at the accepting engine** | Chosen |

## The rule

A cancellation covers the sends with its tag that its engine has accepted so far, by serial number. That alone spares
later sends. It finds a covered send in one of two places:

1. **In a subflow.** The cancellation follows every subflow that has carried the destination. The registry records a
   former holder under the same lock that moves the address, so the list has no gap.
2. **In a hand-off queue.** The accepting engine names the subflow, and an owner that no longer has that subflow, or
   whose subflow has lost the destination, returns the send. So does an owner that takes an unsent message out of a
   subflow. The accepting engine remembers the cancellation, and repeats it directly behind the send.

A send cannot enter a subflow that its cancellation has passed: the accepting engine flushes its queues before it
cancels, so the send precedes that subflow in any queue that both use.

The repetition replaces an immediate failure so that a cancelled reply still ends its call.

## Cost

A ticket and an entry of the open sends grow by 8 bytes each. A send to another engine resolves its destination once less.
A cancellation takes one lock of the directory instead of two or more, and one hand-off per subflow instead of three per
former owner. Remembered cancellations are pruned against the open sends, in amortized constant time.

## Tests

`cancellation_ends_exactly_its_calls_in_any_order_of_hand_offs` runs 1,000 random orders of calls, cancellations, moves,
flushes and connections. It failed at its third seed before the change, as did
`late_cancellation_spares_a_later_call_with_its_tag` and `cancellation_reaches_an_unsent_call_whose_peer_connects_first`.
