# `messages_delivered` counted a reply at each lease renewal

- **Found by** a model-run test of the operator's tools.
- **Symptom.** 1,000 calls that were awaited 3 s late counted 13,000 to 15,002, against 2,000 at aa69945.
- **Cause.** The engine counted each hand-over, and an `Endpoint` requeues an unread reply whenever its lease ends.
- **Fix.** A message's identifier says whether it has been requeued, and then it is not counted again.
- **Test.** `status_counts_a_renewed_reply_once`, on each back end.
