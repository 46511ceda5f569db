# Refused dials exhausted the dial ports

- **Found by** a model-run test of [the fix for recent 4-tuples](reused-tuple-refused.md).
- **Symptom.** A rule recorded the 4-tuple of every SYN, and dropped repeated ones. After two or three restarts with 1 s of downtime, a sending client stayed on kernel TCP in 9 of 9 runs, against 1 of 5 at aa69945.
- **Cause.** Each refused dial moved to the next port, because a connection tracker may keep translating the last one to a stopped backend. One second of downtime used 18 to 25 ports.
- **Fix.** After two refusals, dials use ephemeral ports until one is answered. A restart now takes one to four dial ports, and 5 of 5 runs stayed framed. Each answer doubles that limit: behind a round-robin balancer, the only live backend could otherwise get just the ephemeral dials.
- **First attempt.** An answer removed the limit. An exiting server sometimes gave one, and the test below failed.
- **Cost.** A reconnect after a downtime takes one more connection, which leaves a closed firewall entry.
- **Tests.** `test_downtime_causes_no_fallback_behind_a_rule_that_records_syns` in `checker/tests/test_needless_fallback.py`, and `closed_port_is_awaited_on_ephemeral_ports` in `crates/tframe-proto/src/connection/dialer/tests.rs`.
