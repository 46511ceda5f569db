# A drain waited for a killed client's successor, which it refused

- **Found by** a model-run test of [the fix for a client that shuts down](drain-waits-for-refused-successor.md).
- **Symptom.** A named client behind NAT or a one-way firewall was killed and restarted. A server that drained with a message for that name took the message's whole timeout, 4.6 s instead of 0.2 s, although the successor dialled it (6 of 6 runs).
- **Cause.** `successor_deadline` was set only after an orderly close. The unresolved message kept the drain open, and a draining endpoint admits no successor.
- **Fix.** The deadline is also set when the drain refuses another incarnation of the name, if the peer's path ended as at an exit and it has not redialled for 1 s. Its messages then fail as `unreachable`, at once or after 1 s of dials.
- **Rejected on paper.** The same without the successor's hello. Until then a killed client sends the same packets as [a live one that resets its stream and is cut off](drain-abandons-client-after-reset.md), whose messages must wait. So the drain still waits if no successor dials.
- **Cost.** Such a live client's messages fail early if a second process states its name during the drain.
- **Tests.** `drain_does_not_wait_for_the_undialable_successor_of_a_killed_client`. `drain_waits_for_a_paused_client_whose_name_another_process_states` covers the limit.
