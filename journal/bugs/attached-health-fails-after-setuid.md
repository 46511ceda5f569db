# A healthy attached endpoint reported itself as down

- **Found by** model-run tests of the operator's tools and of the daemon.
- **Symptom.** After `setuid`, `/health` gave 503 for the rest of the process's life. So did half of the checks when 120 loaded clients of one user were checked together.
- **Cause.** An endpoint requested its own status as any user does. The daemon showed it only the clients of its present user, and served one user's requests in turn, with pauses.
- **Fix.** The daemon gives each engine a random token, which selects that client for any user. Requests take turns only with those for the same clients. Matching the process instead would fail for a daemon in another PID namespace. The new user must still be able to connect to the socket, as it must to attach again.
- **Test.** `test_service_is_healthy_after_its_setuid`, and `status_request_waits_only_for_those_of_its_user_for_the_same_clients` in `crates/tframe-daemon/src/server.rs`.
