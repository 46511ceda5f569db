# Messages under 20 bytes had wrong latencies

- **Found by** a model-run test of the operator's tools. Only the bug's name was kept, so it was reproduced from that.
- **Symptom.** After one of several equal tiny messages was refused or failed, the later ones had too high a latency, in `sim` and `bench`.
- **Cause.** They have no room for a time, so sends and deliveries are joined in order by a fingerprint. It has no bits in an empty message, 8 in one byte and otherwise 16, and one missing delivery shifted every later pair.
- **Fix.** A message has at least two bytes, a refused send is not joined, and a delivery gets the latest possible send.
- **Cost.** Rows of 0 or 1 byte are sent as 2 bytes.
- **Remains.** A latency is too low if the source sent 65,536 further messages meanwhile, and the equal one among them failed after it was accepted.
- **Test.** `undelivered_tiny_messages_do_not_change_the_latency_of_others`.
