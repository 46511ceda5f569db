# The fence check fails sends to unrelated peers (open)

- **Found by** a model-run test of the fixes to the fence. It is a regression from [one of them](bug-fence-skips-advertised-port.md), which stays because it prevents a wrong delivery.
- **Symptom.** An endpoint that a peer behind NAT has superseded fails its first fail-fast send to each later default-named peer. If the fenced address is silent, sends with a timeout of 300 ms fail too, in both directions.
- **Cause,** from reading. While the fenced address is dialled, the new peer's handshake gets *retry*, which counts as a failed dial.
- **Not tried.** Holding the handshake until the check ends, instead of rejecting it.
- **Test.** `fence_check_fails_no_fail_fast_send_to_an_unrelated_peer` in `crates/tframe-proto/tests/connections/names.rs` is an expected failure.
