# An attached `poll_events` confirmed messages before it returned them

- **Found by** a model-run test of the delivery paths, on real processes.
- **Symptom.** An attached `Poller` that works for over 50 ms between polls had a valid message and an expired one queued. `poll_events` sent the valid one's receipt, and returned it 50 ms later. A crash in between lost a confirmed message, and without one the message could be returned after its deadline.
- **Cause.** `poll_events` repeated the single dequeue, which polls while it waits for a renewal or for the daemon's backlog. A poll publishes the receipts of the batch so far.
- **Fix.** Only the first event of a batch may wait, as with an embedded engine. The others come from `dequeue_ready_event`, which never polls.
- **The same comparison found** that an attached `Handler` got the time of the poll for every message, so a reply's timeout included the handlers of earlier requests. It now gets a reading per message, as an embedded one does for queued messages.
- **Cost.** A batch may be shorter while the daemon has a backlog. An attached `Handler` reads the precise clock once per message. Neither was measured.
- **Tests.** `receipts_of_a_batch_leave_after_its_return` and `delivery_time_follows_the_handlers_of_earlier_requests` in `crates/tframe-daemon/tests/back_ends.rs`. Each runs on framed, TCP and attached endpoints, and failed on attached ones.
