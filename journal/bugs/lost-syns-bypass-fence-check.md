# Lost SYNs bypassed the fence check

**Closed.** [Fail-stop fencing](../fail-stop-fencing.md) replaced the fence by address. The text below describes the state before that.

- **Found by** a model-run test of the fixes to the fence. It was the remainder of [an earlier bug](fence-skips-advertised-port.md).
- **Symptom.** A default-named receiver without `advertised_address` restarted with another private address, and dialled a sender that it had superseded. If two SYNs to its forwarded port were lost, it delivered that sender's messages by name (10 of 10, in 4 of 4 runs).
- **Cause.** The check admitted a peer after 500 ms without an answer. A refusal admitted it too, as when the port moves only after the new process has started.
- **Fix.** Only another endpoint's answer at the address admits a peer. So the receiver still runs, or another process has replaced it.
- **Strangers.** In the first version, a peer could state an address, report *superseded* from behind it and leave it silent, which locked out every later default-named peer. So if the application did not choose the address, a refusal or 500 ms of silence still admits peers at other IP addresses.
- **Rejected on paper.** A superseded process could refuse everybody, or state in its hello that it is superseded. One frame from any peer would then disable a healthy endpoint.
- **Cost.** While no endpoint answers at the address, [unrelated later peers are not admitted either](fence-check-fails-unrelated-sends.md). A named endpoint remembers up to 65,536 destinations.
- **Tests,** in `crates/tframe-proto/tests/connections/names.rs`: `superseded_sender_stays_refused_while_the_forwarded_port_is_silent_or_closed`, `unanswered_advertised_address_locks_out_only_peers_at_its_ip_address` and `address_that_only_a_stranger_has_stated_locks_out_no_peer_elsewhere`.

## What is open

A process that connects while the old receiver, or another backend, answers at the address is admitted. If the address moves to it later, it delivers the sender's messages by name.

No handshake can prevent that. Until the move, the same packets pass as with an unrelated peer, and the move itself sends none. The sender would have to refuse every later default-named peer, or dial the address before each message to one. The first fails every new client of a process that only one peer has superseded, while that peer still answers. The second costs a firewall entry per message, and still misses a move between the dial and the delivery. A periodic dial only shortens the exposure. The record of chosen addresses does not help, because the application makes the same calls in both runs. A `name` or a constant `advertised_address` on the receiver excludes the case.

The expected failure is `superseded_sender_is_refused_once_the_port_moves_to_a_connected_peer`.
