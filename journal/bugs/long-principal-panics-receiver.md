# A long principal made its receiver panic

- **Found by** a model-run test of the library.
- **Symptom.** A valid message of 1,024 bytes from a peer with a principal of 220 bytes ended the receiving process with "the entry exceeds MAX_ENTRY_BYTES", when it needed a lease renewal.
- **Cause.** `Requeue` carried the sender's identity and the payload in one queue entry, whose size predates principals.
- **Fix.** It has no identity, which the engine replaced anyway. No other record has both an identity and a payload: a submission has a name of at most 255 bytes, and the notices with an identity take under 600.
- **Test.** `sender_with_the_longest_principal_has_its_message_requeued` in `crates/tframe-daemon/tests/back_ends/`.
