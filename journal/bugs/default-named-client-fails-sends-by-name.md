# A default-named client failed its sends by name in a daemon's restart

- **Found by** a model-run test of the daemon. It was the remainder of [the fix for named clients](daemon-restart-fails-sends-by-name.md).
- **Symptom.** During a draining restart, 30 of 107 sends of a default-named attached server to a live peer's name failed as `unreachable`, with delivery `no` (one run). The name of a peer that the client had dialled stayed unreachable.
- **Cause.** Only a client with a `name` redialled its peers, and so only it awaited them: [awaiting a peer that nobody redials hid a host name](awaited-name-hides-host-name.md). No client redialled a peer that had opened the first path but not the last one, and such a peer does not redial either.
- **Fix.** Every client redials and awaits its previous peers. The engine reports a peer when it first opens a path to it, and not at the `connected` event.
- **Cost.** A default-named client now has a named one's costs. Departed peers are redialled in the background. For 5 s, a send to the name of a peer that does not return fails only at its timeout, and `pipe` does not look that name up as a host. That includes a live peer that had opened the connection, if a flow budget had closed it.
- **Tests.** `test_default_named_servers_send_by_name_waits_for_the_next_daemon` and `test_default_named_client_redials_after_the_daemon_restarts` in `checker/tests/test_reattachment.py` fail without the fix.
