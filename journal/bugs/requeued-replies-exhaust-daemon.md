# Requeued replies grew the daemon without a bound

**Found by** a model-run test of invalid input. A client gave one message back again and again as a reply of 4 MiB, and the daemon passed 5,000 MiB
within 10 s.

**Cause.** The check of `Requeue` read the engine's budget, which charges a held reply nothing because a real one keeps its reservation. For other
messages it allowed four times the documented memory.

**Fix.** The daemon counts the payload of each long `Requeue` until its last reference is dropped, whatever its kind. A client above `long_bytes` plus
`receive_long_bytes`, or 128 MiB if that is more, is disconnected.

**Cost.** An allocation per requeued long message. A client that gives back more than 768 MiB at once, with the defaults, is disconnected.

**Test.** `requeued_replies_count_against_the_limits` in `crates/tframe/src/attached/fuzzing.rs`.
