# A silent advertised port admitted the receiver's replacement

**Closed.** [Fail-stop fencing](../fail-stop-fencing.md) replaced the fence by address. The text below describes the state before that.

- **Found by** a model-run test of fences behind NAT.
- **Symptom.** A default-named receiver behind NAT advertises its forwarded port, dials a sender, supersedes it and exits. Its replacement, at another IP address and advertising another one, connects before the port moves to it. It then delivered the superseded sender's messages by name: 5 of 5 runs if the sender only ever sent by name, and 4 of 4 if it last sent to the address before a restart of its daemon.
- **Cause.** A silent or closed port admits a peer at another IP address unless the application chose the fenced address, so that a stranger's advertisement locks nobody out. That choice was recorded only when a send by address created a subflow, and only in the engine. A third variant follows: a send to an address that a redial had already bound.
- **Fix.** Every look-up of an application's address records it. A look-up of a default name records that peer's advertised address. A daemon reports each new address to its client, which passes them to the next engine with the fences. The check reads them when it runs, and not when the fence is added.
- **Cost.** The daemon's interface has version 4, and each pass of a hosted engine takes one more uncontended lock (not measured). A peer that the application has sent to by name can now [lock out later default-named peers](fence-check-fails-unrelated-sends.md), as one that it has sent to by address could. Replies and sends to a `PeerId` choose nothing, because servers make them to strangers.
- **Tests.** `silent_port_refuses_the_replacement_of_a_receiver_chosen_by_name`, `silent_port_refuses_the_replacement_of_a_receiver_chosen_after_a_redial` and `test_chosen_address_of_a_receiver_is_fenced_after_the_daemon_restarts` fail without the fix. `answer_to_a_stranger_by_its_peer_id_locks_out_no_peer_elsewhere` covers its limit.

## What is open

The replacement is still admitted if the sender has never sent to the old receiver by name or at that port. Compare two runs:

| | Replacement | Stranger |
|---|---|---|
| A dials the sender, advertises X and reports *superseded* | A is the receiver | A is any host that can connect |
| X is silent or closed | A has exited | A has closed it, or never listened |
| B connects from another IP address, and the application sends to B | B replaces A, and must not deliver | B is unrelated, and must deliver |

The sender gets the same packets and the same calls from its application in both, and so does B, which has no disk. The later move of X sends no packet. Refusing B would let one frame from any host make a healthy server refuse every later default-named client. Dialling X again later shortens the exposure, but cannot cover a message before the move.

The expected failure is `superseded_sender_is_refused_once_a_silent_advertised_port_moves`. `unanswered_advertised_address_locks_out_only_peers_at_its_ip_address` requires the admission in the second run.
