# The peer gauges counted flows

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A peer with extra subflows counted several times in `tframe_peers` and `tframe_framed_sessions`.
- **Cause.** The engine counted its subflows.
- **Fix.** Extra ones are left out. A peer still counts once per address, and in `tframe_peers` for as long as it has state.
- **Test.** `extra_subflow_is_not_counted_as_a_peer`. A related lead did not reproduce: `reconnects_leave_no_extra_subflows_behind` has at most 5 subflows after 200 reconnects.
