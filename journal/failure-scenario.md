# Measuring victims and bystanders

`sim` could leave a range of hosts out of its latencies, and nothing more. That does not fit a spine link, whose victims are the pairs that ECMP has hashed
onto it: on 16 hosts they are 16% of the messages, while the rack's range would exclude 75%. Nor did it show when the victims recover.

| Way to find a link's victims | Drawback | Kept |
| --- | --- | --- |
| Exclude the link's rack | Hides most bystanders, among them those nearest to the fault | No |
| Log every short message, and classify it after the run | 8 bytes for each of 200 million messages on 800 hosts | No |
| The network records the pairs whose data has crossed the link, and the run pauses before the fault to mark them | A flow that first uses the link later counts as a bystander, which can only worsen that figure | Yes |

The figures have a recorder of their own, because the common one is part of stored fleet records, and its twenty intervals are too coarse for a target of 25 ms.

The traffic ends 100 ms after the victims can recover, so that a case on 32 hosts takes minutes. A flow that is left to its stall timeout recovers after that interval, so the bystanders' figures of such a case are too good. The missed recovery fails it anyway.
