# A forwarded port that is not advertised takes a second firewall entry (open)

- **Found by** a model-run comparison of the documents with their history.
- **Symptom.** An endpoint behind NAT has no `advertised_address`. If it dials a peer, and that peer sends to its forwarded port, the pair keeps two connections. No message fails.
- **Cause.** A dial of an address that the responder does not state selects a subflow of its own, because the address may be a load balancer's.
- **Attempt.** Such a dial selected the primary subflow if the responder advertised no address. The test still counted a second connection, and 27 of 1,000 schedules with `--only containers,load-balancer` delivered to a wrong endpoint, against none before. It was not kept.
- **Not tried.** The dialer could close its connection, and prove the address for the first one with probes. That changes the handshake, and sends to the address would then [fail with a full table](full-table-ends-established-flow.md).
- **Test.** `forwarded_port_that_is_not_advertised_takes_no_second_connection` in `crates/tframe-proto/tests/connections/names.rs` is an expected failure.
