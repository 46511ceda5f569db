# A payload passes a route that has just changed

Open.

- **Found by** a model's review of [the detection of pauses](route-churn-hides-client-pause.md).
- **Symptom.** With 107 flows and 59 rules on marks, a client that was stopped only while a `prohibit` route was added had later sends confirmed.
- **Cause.** A pause below 30 ms counts as running, and a running sender's flows are compared with a changed route in the background.
- **Not built.** No threshold closes the interval. Holding a running sender's packets for the comparison [fails sends after unrelated changes](unrelated-route-change-holds-messages.md).
- **Test.** The case `attached_undetected_pause` of `test_paused_sender_applies_a_new_rule_to_all_its_flows` in `checker/tests/test_routing_policy.py` is an expected failure.
