# A trace's hosts were taken for endpoints

- **Found by** a model-run test of the operator's tools. Only the bug's name was kept, so it was reproduced from that.
- **Symptom.** With `--endpoints-per-host 4`, hosts 0 to 3 of a trace, or the senders of an incast, shared one host's link.
- **Cause.** The rows went unchanged into a workload whose sources are endpoints.
- **Fix.** `Trace::divide_hosts` gives a host's rows to its endpoints in turn.
- **Cost.** A trace that numbered endpoints is now refused, and must number hosts.
- **Test.** `a_trace_names_hosts_whatever_their_endpoint_count`.
