# A rotating channel failed an RPC during a rolling restart

- **Found by** `rolling_restarts_fail_no_rpc`, once, in a run of the whole suite. 3,150 further rolls of that build did not repeat it.
- **Symptom.** An RPC failed as `unreachable` with delivery `no`, although one of its two servers was ready.
- **Cause.** By reading: after a fail-fast round, the channel waited only for its first address. That one can be draining, while the other has restarted and is still known to be down.
- **Fix.** The second round waits for each address in turn. No test forces this order.
