# A fence denial outlasts the outage of the fenced address (open)

- **Found by** a model-run test of [the fix for endless retries](bug-fence-retries-fill-firewall.md), of which it is a regression.
- **Symptom.** After one rejected send during a 3 s outage of the fenced address, the pair's next send was rejected too, 5 or 20 s after the outage (8 of 8 runs).
- **Cause.** The candidate's `FenceCheck` keeps its start time and its refusals. The next handshake starts a dial, but is denied before that dial can be answered.
- **Test.** `first_send_succeeds_after_an_outage_of_the_fenced_address` is expected to fail.
