# An unrelated route change held the messages of a running sender

**Found by** a model-run test of [the fix for paused senders](paused-sender-ignores-new-route.md), which had caused it. With two rules on marks and 800 flows, each route change held a sparse sender for up to 195 ms, and 11 of 150 sends with a timeout of 60 ms failed.

**Cause.** Packets waited for any comparison that began after 20 ms without one, so an idle engine counted as a paused one.

**Fix.** They wait only for a change from a real pause. A stop interrupts the `epoll_wait` of the rules' thread, which then finds the notification already there. In the daemon, an engine also waits if it first sees a change 100 ms late, because its client was not running.

**Cost.** One descriptor per endpoint. If the thread was not waiting at the stop, only one slice precedes the packets, as without a pause.

**Test.** `test_comparison_of_routes_holds_no_message_without_a_pause` in `checker/tests/test_routing_policy.py`.
