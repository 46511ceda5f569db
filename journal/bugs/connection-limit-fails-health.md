# At the daemon's limit of endpoints, all reported that they were down

- **Found by** a model-run test of the clients.
- **Symptom.** With 512 endpoints of one user, calls worked, but `tframe_up` was 0 and `stat --daemon` failed. The next bind failed with "connection reset".
- **Cause.** A status request is a connection, and counted against the same limit.
- **Fix.** Endpoints and requests in progress are counted separately, and the refused bind's error names the limit.
- **Test.** `attached_endpoints_leave_room_for_status_requests` in `crates/tframe-daemon/src/server.rs`.
