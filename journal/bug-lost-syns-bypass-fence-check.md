# Lost SYNs bypass the fence check (open)

- **Found by** a model-run test of the fixes to the fence. It is the remainder of [an earlier bug](bug-fence-skips-advertised-port.md).
- **Symptom.** A default-named receiver without `advertised_address` restarts with another private address, and dials a sender that it had superseded. If two SYNs to its forwarded port are lost, it delivers that sender's messages by name (10 of 10, in 4 of 4 runs).
- **Cause.** The check admits a peer after 500 ms without an answer, and is not repeated.
- **Not tried.** Admitting nobody while the address is silent, which would refuse every later default-named peer once the receiver's host is down. Or repeating the check, which only shortens the exposure.
- **Test.** `superseded_sender_stays_refused_while_the_forwarded_port_is_silent` in `crates/tframe-proto/tests/connections/names.rs` is an expected failure.
