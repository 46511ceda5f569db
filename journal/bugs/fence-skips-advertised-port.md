# The fence missed a restarted receiver that stated other addresses

- **Found by** a model-run review of the fence, on real processes. aa69945 has it too.
- **Symptom.** A sender was superseded at a default-named receiver behind NAT. The receiver restarted with another private address, dialled the sender, and delivered its stale message, in 3 of 3 runs.
- **Cause.** The fence held the forwarded port that the sender had dialled. The new process advertised another port, or none.
- **Fix.** The fence also holds the advertised address. A later default-named peer that shares no address with a fenced one waits while each translated address in the fence is dialled, and is refused if it answers at one.
- **Cost.** A superseded process makes those dials, at most 1,024, for each such peer. The peer [waits for their answers](fence-check-fails-unrelated-sends.md).
- **Limit.** A process that shares no name or address with the receiver [is admitted if another endpoint answers there](lost-syns-bypass-fence-check.md).
- **Tests.** `receiver_that_restarts_with_other_addresses_is_found_at_its_forwarded_port` and `fence_covers_an_advertised_address_that_was_neither_dialled_nor_a_source`.
