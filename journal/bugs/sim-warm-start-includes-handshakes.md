# A warm start measured handshakes

- **Found by** a model-run test of the operator's tools. Only the bug's name was kept, so it was reproduced from that.
- **Symptom.** An incast of 63 short messages at 10 Mb/s had a p99 of 463 ms, against a floor of 55 ms. At 25 Gb/s it reported 17 packets per message.
- **Cause.** Flows had a fixed 60 ms to open, and their packets counted. `bench` counted them too.
- **Fix.** The setup is repeated with up to 9 s until every flow opens, and the report counts those that do not. `packets_per_message` starts at time 0. Simply delaying time 0 was rejected: congested handshakes would leave their round-trip estimates and fallbacks behind.
- **Cost.** A network that blocks flows is set up five times. The change exposed `slow-link-incast-collapses.md`; that scenario keeps its 60 ms.
- **Test.** `a_warm_start_measures_no_handshake`.
