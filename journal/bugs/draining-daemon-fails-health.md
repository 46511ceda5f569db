# Served clients failed `/health` before a daemon's drain

- **Found by** a model-run test of [the fix for stopped clients](stopped-client-stalls-daemon-restart.md).
- **Symptom.** While the daemon waited for a stopped client, the others answered `/health` with 503 although they were served, in 3 of 3 runs.
- **Cause.** A client requests its status at the daemon's socket, which had been removed for the successor.
- **Fix.** The daemon renames its socket to `SOCKET.draining` until the drain begins. A client asks there if no daemon at `SOCKET` knows it.
- **Cost.** SIGKILL during the wait leaves that file, which the next drain replaces. The fix does not apply if that path is in use, or exceeds the 107 bytes of a socket address.
- **Test.** `test_served_client_stays_healthy_while_a_drain_waits_for_a_stopped_one` in `checker/tests/test_daemon_operations.py`.
