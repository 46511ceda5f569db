# The promise on draining gained an exception

**Found by** a model's comparison of the manual's versions. "A restart that drains first gives no `unknown` outcome" gained "unless the drain's timeout or the send's own passes" in 29170c4. In db03873, the test of rolling restarts had begun to wait up to 30 s for each attach.

**No system can keep the earlier wording.** Every send has an outcome by its timeout, and a drain ends by its own. Take a transmitted message whose receipt has not arrived at either moment. In one run the receiver dequeued it, and the receipt is in flight. In another the receiver has not dequeued it. The sender has seen the same packets in both, so `confirmed` is wrong in the second and delivery `no` in the first. That needs no fault, only a receiver that dequeues just before the deadline. An earlier deadline at the receiver does not help, because no bound on a receipt's delay exists. Asking the receiver takes time that has run out. So only `unknown` is truthful, unless timeouts go.

**How often.** A daemon was drained and its successor started 3 s later, while both sides sent 800 messages/s with a timeout of 1.5 s. In three runs, 14, 21 and 35 of about 9,800 sends were `unknown`, all as `timeout`; about 3,200 failed with delivery `no`. Two causes are possible, and were not told apart: a first transmission just before the deadline, and a daemon whose exact outcome is more than 2 ms late. A timeout longer than the restart avoids both.

**Fix.** The exception stays. The test no longer waits for an attach, and its `dpdk` case runs in CI. That case failed 1 of 36 runs on a loaded machine, with 854 `unknown` outcomes: the kernel's RTNL lock was unavailable for 7 s, so the restart outlasted the timeout of 5 s. The lock's holder was not found.

**Test.** `test_rolling_restart_of_daemons_gives_no_unknown_outcome` in `checker/tests/test_daemon_operations.py`.
