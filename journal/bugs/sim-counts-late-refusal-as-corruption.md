# The simulator reported intact long messages as corrupted

- **Found by** a model-run full `tframe scenario deadlines`. It was a regression from [sim-tiny-messages-wrong-latency.md](sim-tiny-messages-wrong-latency.md)'s fix, and is not in aa69945.
- **Symptom.** Cases with long messages had up to 8,879 "duplicated or corrupted" messages, and a goodput as low as 0. The transport was not at fault.
- **Cause.** A refusal withdraws the send that was created last from the join of sends and deliveries. The simulator also did that for a refusal that arrived as an outcome, which belongs to an earlier send. The withdrawn message's delivery then matched no send.
- **Fix.** Such a refusal is only counted. `bench` counts it as a failure, and was not affected.
- **Test.** `refusals_by_the_receiver_make_no_delivery_count_as_corrupted`.
