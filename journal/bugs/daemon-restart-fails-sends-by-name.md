# A daemon's restart failed sends by name

- **Found by** a model-run test of the daemon.
- **Symptom.** During a draining restart, 33 to 44 of 150 sends to a live peer's name failed at once as `unreachable`.
- **Cause.** The new engine knows a name only once that peer has connected again.
- **Fix.** A client remembers its previous peers' names until 5 s after it has attached again. Their sends wait until the peer connects, unless they are fail-fast.
- **Cost.** In that time, a send to a peer that has gone fails only at its timeout.
- **Later find.** The first version covered default-named clients before they redialled. That [hid a host name](awaited-name-hides-host-name.md).
- **Test.** `test_sends_by_name_wait_for_the_next_daemon` in `checker/tests/test_daemon_operations.py`.
