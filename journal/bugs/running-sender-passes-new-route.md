# A payload passed a route that had just changed

**Found by** a model's review of [the detection of pauses](route-churn-hides-client-pause.md). With 107 flows and 59 rules on marks, a client that was stopped only while a `prohibit` route was added had later sends confirmed.

**Cause.** Only a sender that counted as paused compared a flow with a change before its next packet. A running one did so in the background, because nothing knew which flows a change affects, and [holding all of them fails sends](unrelated-route-change-holds-messages.md). No threshold for a pause closes that interval.

**Fix.** A notification states its prefix, and `route/changes.rs` logs those. Before it transmits, an engine reads them, at most once per millisecond. Each flow with an address in a logged prefix is then compared before its next packet, and the others wait for nothing. The detection of pauses is gone: the interrupted `epoll_wait`, the daemon's two thresholds and three generations.

| Change | Flows that it affects | They wait |
|---|---|---|
| A rule, or a route outside the main table | Those with an address in its prefix, before or after NAT | Always |
| A route of the main table | The same | Only after 20 ms without a transmission |
| A link that a compared flow has used, a next hop, a lost notification, or over 256 unread prefixes | All | The same |

All flows are still compared in the background after every change.

**Failed attempt.** The first version made flows wait for every kind of change, and passed all tests. Failed sends of 11,500, with 600 flows, two rules on marks, 4,000 sends/s and a timeout of 80 ms (embedded; attached; one run each on two cores):

| Change | Before | First version | Now |
|---|---|---|---|
| Five default routes in the main table | 0; 0 | 0; 803 | 0; 0 |
| 100,000 unrelated routes there | 0; 0 | 2,687; 9,490 | 0; 0 |
| Ten containers' links and rules | 0; 0 | 0; 0 | 0; 0 |
| 100,000 unrelated routes in a mark's table | | | 0; 0 |
| A rule without a prefix | | | 0; 160 |

**Cost.** The last row: the daemon gives comparisons a quarter of a worker's time. On a host with rules on marks, DSCPs or users, each millisecond of transmission takes a `poll`. A new *rule* applies when the thread has read the rules again, and only a sender that was silent for 20 ms waits for that.

**Test.** The case `attached_undetected_pause` of `test_paused_sender_applies_a_new_rule_to_all_its_flows` in `checker/tests/test_routing_policy.py`.
