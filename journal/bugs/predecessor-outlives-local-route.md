# A predecessor kept its flows when its local route vanished

**Found by** a model-run test of identity. The address was only a local IPv4 route, whose interface was deleted or which was replaced. All 20 of the predecessor's messages were delivered.

**Cause.** [The first fix](predecessor-uses-removed-address.md) counted deleted routes, and the kernel reports neither change as one.

**Fix.** After any notification of a link, an IPv4 address or a local route, the engine asks the kernel whether the address is local. It repeats that for 100 ms, because a notification can precede its change. On IPv4 the query is for a limited broadcast from the address, which no routing rule affects.

**Cost.** One more descriptor, and up to 100 route queries per such change on a busy engine.

**Test.** `deletion_of_the_bound_address_is_noticed` in `crates/tframe-io/tests/kernel/ports.rs`.
