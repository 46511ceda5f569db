# `ping` named an endpoint that had exited

- **Found by** a model-run test of the operator's tools.
- **Symptom:** After another endpoint took the address, every probe still printed the former name.
- **Cause:** `Prober::get_peer_status` returned the first peer with a name, connected or not.
- **Fix:** It returns a peer that has a path, preferring one at the probed address. `doctor` uses the same function.
- **Test:** `test_ping_names_the_new_owner_of_an_address`.
