# Another ingress address admits the receiver's replacement (open)

- **Found by** a model-run test of [the fix for silent ports](bug-silent-port-admits-rescheduled-receiver.md).
- **Symptom.** A default-named receiver advertised another IP address than its NAT's source address. A sender sent to it only by name, and was superseded. The receiver's replacement connected from a third address before the port moved to it, and delivered that sender's message (4 of 4 runs). With one IP address, or with sends by address, 0 of 12 did.
- **Cause** (from the code). `resolve_destination_name` records the advertised address only if it is the dial address, which requires the observed IP address.
- **Attempts.** None. Checking the advertised address regardless would let a peer direct dials at a host of its choice.
- **Test.** `silent_port_refuses_the_replacement_of_a_receiver_with_another_source_address` is an expected failure.
