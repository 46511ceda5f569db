# A default-named client fails its sends by name in a daemon's restart (open)

- **Found by** a model-run test of the daemon. It is the remainder of [the fix for named clients](bug-daemon-restart-fails-sends-by-name.md).
- **Symptom.** During a draining restart, 30 of 107 sends of a default-named attached server to a live peer's name failed as `unreachable`, with delivery `no` (one run).
- **Cause.** Only a client with a `name` awaits its previous peers, because [awaiting a peer that nobody redials hid a host name](bug-awaited-name-hides-host-name.md). But a peer that opened the connection redials by itself.
- **Attempts.** None, for lack of time. The engine could tell its client which peers were initiators, and a default-named client could await only those.
- **Test.** `test_default_named_servers_send_by_name_waits_for_the_next_daemon` in `checker/tests/test_reattachment.py` is expected to fail.
