# An awaited peer name hid a host name

- **Found by** a model-run test of [the fix for sends by name across a daemon's restart](daemon-restart-fails-sends-by-name.md), of which it was a regression.
- **Symptom.** A default-named attached `pipe` sent to a server whose name was its `HOST:PORT`. After a restart of the daemon, 19 of 60 sends timed out.
- **Cause.** For 5 s the client reported its previous peers' names as known, so `pipe` made no look-up. A default-named client did not redial those peers, so the name never connected.
- **Fix.** At first only a client with a `name` awaited its previous peers, which [failed other sends](default-named-client-fails-sends-by-name.md). Now a default-named client redials too.
- **Test.** `test_default_named_client_looks_up_a_former_peers_name_after_the_daemon_restarts` in `checker/tests/test_reattachment.py`.
