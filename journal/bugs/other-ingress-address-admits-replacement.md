# Another ingress address admitted the receiver's replacement

**Closed.** [Fail-stop fencing](../fail-stop-fencing.md) replaced the fence by address. The text below describes the state before that.

- **Found by** a model-run test of [the fix for silent ports](silent-port-admits-rescheduled-receiver.md).
- **Symptom.** A default-named receiver advertised another IP address than its NAT's source address. A sender sent to it only by name, and was superseded. The receiver's replacement connected from a third address before the port moved to it, and delivered that sender's message (4 of 4 runs). With one IP address, or with sends by address, 0 of 12 did.
- **Cause.** An advertised address was recorded as chosen, and dialled by the fence check, only if the peer's packets came from its IP address. So the replacement was admitted even after the port had moved.
- **Fix.** The check also dials a fenced peer's advertised address if the application has sent to that peer by name, or has reached a default-named peer there that advertised it. A daemon's client keeps that mark across restarts.
- **Cost.** The daemon's interface has version 5. A peer that the application has sent to by name, and that reports *superseded*, can direct the check's dials at any host in `allowed_subnets`, as a responder can direct a redial. If this endpoint cannot reach the address, as outside those subnets or behind a NAT without hairpinning, it [refuses later default-named peers](fence-check-fails-unrelated-sends.md). `tframe faults` has no failing seed in 0 to 39,999 before or after; its totals are equal, so those seeds probably do not exercise the fix. With `--only default-names,name-collision,false-address,replacement,restart,load-balancer,containers`, 97 of seeds 0 to 14,999 fail instead of 94, all by not reconnecting. In the new seed 116 the fenced peer advertises a load balancer, and a later process elsewhere is not admitted, as in [the bug of shared addresses](fence-covers-false-address.md).
- **Tests.** `silent_port_refuses_the_replacement_of_a_receiver_with_another_source_address`, `next_engine_refuses_the_replacement_of_a_receiver_with_another_source_address` and `test_chosen_address_of_a_receiver_is_fenced_after_the_daemon_restarts[by_name_with_other_ingress]` fail without the fix. `advertised_address_is_dialled_only_if_it_is_chosen_and_allowed` covers its limits.

## What is open

If the application has chosen the receiver in neither way, the address is not dialled, and the replacement is admitted whoever has the port.

**Attempt.** A first version dialled the advertised address whenever the application had sent there, whoever had answered. Seeds 14404, 38536 and 39608 then failed. In each, the fenced peer falsely advertised the address of another endpoint, which restarted, answered there and was refused for good. That endpoint sends the same packets as a replacement that has the port. Dialling every advertised address would refuse it too, and would let any host that can connect direct dials at a third one.

The expected failure is `moved_port_refuses_the_replacement_of_an_unchosen_receiver_with_another_source_address`.
