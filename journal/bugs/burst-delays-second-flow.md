# A burst before a hole delays the second flow behind a queueing firewall (open)

- **Found by** [intermittent failures](intermittent-tests.md) of `test_short_messages_pass_a_hole_behind_a_queueing_firewall`. A model-run review then found that no test had the burst any more.
- **Symptom.** With nine copies on four cores, the median latency of the short messages sent in the first 75 ms of a hole was 118 ms or more in 25 of 80 runs. No send failed. In 40 other runs, the first message that passed the hole was sent 15 to 78 ms after its start; one copy alone had 16 to 23 ms.
- **Cause.** The second flow opens after a probe timeout, and the messages sent before that wait for the repair. At the test's 200 Mb/s, the timeout's allowance alone is 10 to 17.5 ms. A burst that queues in the middlebox adds its round trips.
- **Attempts.** None in the product. A shorter timeout would open second flows, and so take firewall entries, at every standing queue.
- **Test.** `test_short_messages_pass_a_hole_that_follows_a_burst_behind_a_queueing_firewall` in `checker/tests/test_head_of_line.py` is an expected failure. It usually passes on idle cores.
