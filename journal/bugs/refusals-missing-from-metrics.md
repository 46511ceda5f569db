# The metrics omitted refusals at the send limits

- **Found by** a model-run test of the operator's tools.
- **Symptom.** 11,808 sends of an `Endpoint` or an attached `Poller` returned `Backpressure`, and `tframe_messages_refused_total` was 0. Calls to an unknown name were in no `tframe_failed_total`.
- **Cause.** The metrics had only the engines' counters, and these sends end before an engine accepts them.
- **Fix.** The endpoint's monitor counts such refusals and adds them to the first engine's. The adapter counts the failures that it reports itself. The daemon's own metrics have only its engines' refusals, because the others never leave the client.
- **Test.** `status_counts_each_refusal`, on each back end.
