# A forwarded port that is not advertised takes a second firewall entry (open)

- **Found by** a model-run comparison of the documents with their history.
- **Symptom.** An endpoint behind NAT has no `advertised_address`. If it dials a peer, and that peer sends to its forwarded port, the pair keeps two connections. No message fails.
- **Cause.** A dial of an address that the responder does not state selects a subflow of its own, because the address may be a load balancer's.
- **Not tried.** The dialer could close that connection, and prove the address for the first one with probes. Both sides derive the subflow from their hellos, so that changes the handshake, and sends to the address would then [fail with a full table](bug-full-table-ends-established-flow.md).
- **Test.** `forwarded_port_that_is_not_advertised_takes_no_second_connection` in `crates/tframe-proto/tests/connections/names.rs` is an expected failure.
