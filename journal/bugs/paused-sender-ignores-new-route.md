# A resumed sender ignored a route from its pause

**Found by** a model-run test of the host policy fixes. A `prohibit` was added while the sender or its daemon was stopped. In 7 of 12 cases, all 20 messages were delivered after it resumed.

**Cause.** The threads that follow routes and rules resume with the engine, and lost the race.

**Fix.** After 20 ms without a transmission, the device reads the notifications itself, and forgets its next hops if the thread is behind. Packets wait until the rules' thread is current and the engine has compared flows for one slice, for at most 250 ms.

**Cost.** Three system calls before such a transmission, and that wait during a change.

**Test.** `test_paused_sender_applies_a_new_rule_before_it_sends` in `checker/tests/test_routing_policy.py`; 6 of its 8 cases failed before.

**Later find.** One slice lasts 0.5 ms. With 59 marks, 5 of 8 flows still delivered a message. Packets now wait, within the same 250 ms, for the end of the comparison with a change [from a pause](unrelated-route-change-holds-messages.md) (`test_paused_sender_applies_a_new_rule_to_all_its_flows`).
