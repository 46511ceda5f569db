# After a daemon is killed, sends by name to an idle initiator failed (fixed)

- **Found by** a model-run test of [the fix for default-named clients](default-named-client-fails-sends-by-name.md), on real processes.
- **Symptom.** A peer had opened a framed flow to an attached client, and was idle. After the daemon was killed and restarted, the client's sends to that peer's name failed for 9 s: 184 of 300, as at aa69945. None failed after SIGTERM, on kernel TCP, by address, or if the client had opened the flow.
- **Regression.** If that name is a resolvable `HOST:PORT`, a default-named `pipe` used to look it up. Since that fix it waits for 5 s like a named one, and 61 of 300 sends timed out, against none before. The same wait applies if that server has restarted under another name. The fix was kept, because without it every draining restart failed sends by name.
- **Cause**, from reading. A killed daemon resets no flow, so the initiator notices only at its keepalive. The client redials only the peers that it had dialled, but awaits all names.
- **Fix.** The client keeps each awaited name's address, and the first send that waits dials it. Dialling all at the reattachment would cost a connection for every idle peer. A peer that cannot be dialled still returns only at its keepalive.
- **Test.** `test_idle_initiator_is_reached_by_name_after_the_daemon_is_killed` in `checker/tests/test_reattachment.py`.
