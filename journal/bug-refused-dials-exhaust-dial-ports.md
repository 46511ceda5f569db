# Refused dials exhaust the dial ports (open)

- **Found by** a model-run test of [the fix for recent 4-tuples](bug-reused-tuple-refused.md).
- **Symptom.** A rule recorded the 4-tuple of every SYN, and dropped repeated ones. After two or three restarts with 1 s of downtime, a sending client stayed on kernel TCP in 9 of 9 runs. At aa69945 it did in 1 of 5, so it is now more frequent.
- **Cause.** Each refused dial moves to the next port, because a connection tracker may keep translating the last one to a stopped backend. One second of downtime used 18 to 25 ports.
- **No fix was tried.** Refusals could be waited out on ephemeral ports, as outages are.
- **Test.** `test_downtime_causes_no_fallback_behind_a_rule_that_records_syns` in `checker/tests/test_needless_fallback.py` is an expected failure.
