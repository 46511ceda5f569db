# `pipe --wait-for-capacity` fails most of a file at a slow reader (open)

- **Found by** a model-run test of the operator's tools. Of 40,000 lines to a reader of 1,700 a second, 58 to 60% failed as `backpressure` with delivery `no`.
- **Cause.** `pipe` waits only when a send is refused, and a burst is refused only at the limits. So 32,768 sends start their timeouts together, and expire in the queues.
- **State.** Not attempted. It needs a window for each destination that follows the rate of receipts; one window for all would let a dead peer throttle the whole file.
- **Test.** `waiting_for_capacity_fails_no_line_at_a_slow_reader` is expected to fail.
