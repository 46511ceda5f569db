# Waiters for one paused peer delay the calls to all others (open)

- **Found by** a model-run test of the limits.
- **Symptom.** A client makes 10,000 `call_when_ready` calls per second to a paused server. Its core saturates within 2 s, a healthy server's p99 rises to 300 ms, and thousands of outcomes come over 250 ms after their timeout.
- **Cause.** Each batch of completions, for any target, wakes every future in `wait_for_capacity`. Each takes the lock and is refused again.
- **Possible fix.** Keep a queue of waiters for each target, and wake only as many as the released capacity admits. The total limits and the reservations of long messages need a wake-up too.
- **Test.** `calls_to_one_peer_wake_no_waiter_for_another`, an expected failure.
