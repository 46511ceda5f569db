# A predecessor kept using an address that its host no longer had

- **Found by** a model-run test of networks and names, on real processes.
- **Symptom.** After `ip address delete`, with no gratuitous ARP, a predecessor's messages were delivered for 32 to 38 s after its successor was ready at that address.
- **Cause.** The packet device bypasses the kernel's test that an address is local, so the predecessor kept echoing tokens.
- **Fix.** `AddressWatch` receives the deletions of local routes, through a socket filter. An engine reads it with the IPsec policies, at most 1 ms before it handles or sends a packet, and ends its flows. Only the kernel opens new ones, and it refuses while the address is gone. It needs no route query, so a deletion that was undone during a pause counts too.
- **Later.** Ending the flows [cut off undialable clients](link-flap-loses-undialable-client.md), and counting deletions [missed two cases](predecessor-outlives-local-route.md). The engine now queries the address, and drops its packets while it is absent.
- **Cost.** One descriptor per framing endpoint, and one `poll` per millisecond on a busy engine; not measured.
- **Tests.** `test_predecessor_whose_address_was_deleted_delivers_nothing` in `checker/tests/test_address_removal.py`, and `deletion_of_the_bound_address_is_noticed` in `crates/tframe-io/tests/kernel/ports.rs` for IPv6 and local routes.
