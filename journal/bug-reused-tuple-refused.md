# A rule on recent 4-tuples exhausts the dial ports (open)

- **Found by** a model-run test of deployments.
- **Symptom.** Behind a firewall that drops SYNs on recently used 4-tuples, a pair uses kernel TCP from the server's eighth restart until the rule forgets a 4-tuple. No message fails.
- **Cause.** An endpoint has eight dial ports, and each restart uses up one.
- **Status.** Not fixed: [more ports would only postpone it](deployment.md). Exempt the port from the rule.
- **Test.** `test_restarts_cause_no_fallback_behind_a_rule_on_recent_tuples` in `checker/tests/test_needless_fallback.py` is an expected failure.
