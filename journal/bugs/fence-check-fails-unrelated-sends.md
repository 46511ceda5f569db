# The fence check fails sends to unrelated peers

**Closed.** [Fail-stop fencing](../fail-stop-fencing.md) replaced the fence by address. The text below describes the state before that.

- **Found by** a model-run test of the fixes to the fence. It is a regression from [one of them](fence-skips-advertised-port.md), which stays because it prevents a wrong delivery.
- **Symptom.** An endpoint that a peer behind NAT had superseded failed its first fail-fast send to each later default-named peer.
- **Cause.** While the fenced address was dialled, the new peer's handshake ended with *retry*, which counted as a failed dial.
- **Fix.** For the check's first 500 ms, the endpoint dials again without failing a message.
- **Test.** `fence_check_fails_no_fail_fast_send_to_an_unrelated_peer` in `crates/tframe-proto/tests/connections/names.rs`.

## What is open

While no endpoint answers at the fenced address, sends to and from later default-named peers fail explicitly. That lasts for good if the receiver never returns, or if it falsely advertises the port of a host that is off (`tframe faults` seed 23067520). Named and [clearly earlier](fence-locks-out-earlier-peer.md) peers are not affected (`unanswered_fence_check_refuses_only_later_default_names_until_an_answer`).

Such a peer sends the same packets as the restarted receiver whose port loses SYNs. A timeout of 500 ms admitted both, and [delivered stale messages](lost-syns-bypass-fence-check.md). An explicit failure in a process that was told to exit is the smaller harm. The expected failures are `unanswered_fence_check_fails_no_send_to_an_unrelated_peer`, `unanswered_fence_check_fails_no_send_from_an_unrelated_peer` and `refused_fence_check_fails_no_send_from_an_unrelated_peer`.

Where the fenced peer has only advertised the silent address, a peer at another IP address is admitted, but only after 500 ms, so a send with a shorter timeout fails. The expected failures with a timeout of 10 ms are `silent_advertised_address_that_was_never_dialled_delays_no_peer_elsewhere` and, for an address that the application has chosen, `silent_advertised_address_delays_only_peers_at_its_ip_address`. `unanswered_advertised_address_locks_out_only_peers_at_its_ip_address` bounds the delay at 600 ms.

A peer that dials still gets *retry* once, so one with protocol version 3 fails its first fail-fast send.
