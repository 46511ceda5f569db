# A recent route change hid an attached client's pause

**Found by** a model-run test of [the detection of pauses](unrelated-route-change-holds-messages.md). If any route had changed within 100 ms of its resumption, a client delivered 69 to 82 of 100 messages past a `prohibit` that was 2 s old.

**Cause.** The engine measured its lateness from the latest change.

**Failed attempt.** Measuring from the first unseen change still missed one that was made within 100 ms of the resumption: 4 of 8 flows delivered. Holding all packets after every suspension would delay idle clients, whose engines are suspended too.

**Fix.** After a suspension, a pause, or a ping that the client left unanswered for 5 ms, each flow that has not been compared with the last change is compared before its next packet. So a sparse sender waits for one comparison, and the limit of 250 ms on the wait is gone.

A model's review found that the first version missed pauses below the 100 ms of a suspension: 3 to 5 of 8 flows delivered after one of 50 ms. A pause below 30 ms still counted as running, so the detection was later [replaced by the prefixes of the changes](running-sender-passes-new-route.md).

**Cost.** The packet that finds a denial is dropped, so its message fails as `unknown` instead of `no` (24 of 100). An idle client that sends on all its flows just after a change waits for their comparisons, within a quarter of its worker's time.

**Test.** `test_paused_sender_applies_a_new_rule_to_all_its_flows` in `checker/tests/test_routing_policy.py`.
