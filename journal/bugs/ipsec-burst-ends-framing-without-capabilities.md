# Framing did not resume after many IPsec policies were flushed

**Found by** a model-run test of [the limit on policies](namespace-rules-stall-daemon.md), which had caused it. After 20,000 policies were added and flushed, an endpoint with `drop_capabilities` stayed on kernel TCP.

**Cause.** It kept only 16,384 policies, and reading the others needs `CAP_NET_ADMIN`.

**Fix.** An embedded endpoint keeps all, and still scans at most 16,384. The daemon, which can read them again, keeps 262,144 per client.

**Cost.** Memory in proportion to the policies; not measured.

**Test.** `flush_of_too_many_policies_needs_no_dump` in `crates/tframe-io/src/ipsec.rs`.
