# Scattered message numbers stopped an engine

- **Found by** a model-run test with a faulty peer, on real processes.
- **Symptom.** 65,000 probes with non-adjacent numbers, and then 3 MB of low ones, stopped an engine for the 12 s of the measurement.
- **Cause.** The receiver's sets were sorted arrays, so each 6-byte frame moved 2 MiB.
- **Fix.** `NumberSet` moves to a B-tree above 512 ranges. The review of the other frame types found four more costs, now bounded: a `Query` is skipped while its answers would be dropped; a `Missing` no longer scans the unsent records; the holes that unscheduled chunks make the receiver zero are limited by the bytes that the peer has sent; and a peer has at most 8,192 messages in reassembly, each with at most one hole per 256 bytes.
- **Cost.** A receiver allocates for messages while it has over 512 gaps. These bounds drop frames instead of ending the path, because a correct peer with raised limits can reach them, and its queries then recover.
- **Tests.** `agrees_with_a_bitmap_in_both_representations` in `crates/tframe-proto/src/collections/number_set.rs`, which bounds the array, and three tests in `crates/tframe-proto/src/session/reassembly.rs`.
