# Idle connections delayed `/health`

- **Found by** a model-run test of the operator's tools.
- **Symptom:** Eight connections that sent nothing delayed `/health` by 8 s, and `stat` failed.
- **Cause:** One thread served the connections in turn, and waited a second for each.
- **Fix:** Each connection has a thread, and the 65th closes the oldest. The status source is still read by one at a time.
- **Test:** `silent_connections_do_not_delay_a_request`.
