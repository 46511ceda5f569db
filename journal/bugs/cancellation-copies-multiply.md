# Copies of a cancellation multiplied while its peer kept moving

- **Found by** `tframe faults`, seed 22008237, as a regression of [the fix for overtaken hand-offs](cancellation-overtakes-hand-off.md).
- **Symptom.** A send with a timeout of 13 ms failed after 59 ms. Its four engines handled 600,000 hand-offs for 301 sends.
- **Cause.** The owner sends a copy of a cancellation through each former owner. Every copy that found the peer moved again did the same, so their number grew exponentially.
- **Fix.** The copies of one round share a reference count, and only the last one to return starts another round. That round covers all engines, so the others were redundant.
- **Tests.** `copies_of_a_cancellation_do_not_multiply_with_each_move`, and the seed in `cancellations_do_not_multiply_while_their_peer_keeps_moving`.
