# A release by address left a peer on kernel TCP

- **Found by** a model-run test of the reattachment fix.
- **Symptom.** A peer that was forced by name stayed forced after a release by address, in 2 of 8 runs.
- **Cause.** If the peer had opened the connection, nothing linked its unproven address to its name.
- **Fix.** A release finds the peers that state the address, as forcing does.
- **Test.** `peer_that_was_forced_by_name_is_released_by_address`.
- **The reverse,** a regression of `force-tcp-by-address-ignored.md`: after a release by name, the forced address forced its peer again at the next incoming handshake. A release now clears the peer's addresses too (`peer_that_was_forced_by_address_is_released_by_name`).
