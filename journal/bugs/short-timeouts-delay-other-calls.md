# Timeouts below the round trip delay all calls to that peer

- **Found by** a model-run test of the limits.
- **Symptom.** At a round trip of 100 ms, ten calls per second with a timeout of 50 ms raise the p99 of 2,000 others from 101 to 300 ms.
- **Cause.** Any message that expires unacknowledged starts the send gap, which keeps one packet in flight.
- **Tried.** No gap for a message whose timeout is below twice the minimum round trip. The test passed, but `senders_that_outnumber_the_packets_of_a_timeout_keep_their_goodput` then refused 76% of the excess, against its bound of 95%. A flow that opens during an overload probably has the queue in its minimum. It was not kept.
- **Fix.** The gap still starts. If every timeout that it has seen is below twice the minimum round trip, it ends at the first packet whose messages have time for about eight round trips. Senders whose timeouts are all short therefore keep it.
- **Test.** `timeouts_below_the_round_trip_delay_no_other_message`.
