# Sends by address recover late after repeated power losses (open)

- **Found by** `tframe faults`, in seed 71153188, one of 200,000. 0910a548 fails it too.
- **Symptom.** A host loses power three times within a second, behind a firewall that keeps half-open entries. It also advertises another host's address. Its last process
  connects to a peer at once, but that peer's sends to its true address wait 1.15 s for a second connection, against a promise of 1 s. No message is lost or duplicated.
- **Cause.** Not traced. The seed passes `--without false-address` and `--without stale-half-open`. So the peer probably cannot prove the address on the existing flow, and its own dials meet half-open entries.
- **Attempts.** None.
- **Test.** `sends_by_address_recover_within_a_second_of_repeated_power_losses` runs that seed, and is an expected failure.
