# One slow sender gets a fast one's messages refused

**Found by** a model-run test of the core. Beside a sender on a 50 Mb/s link, 16 to 20 of another host's 20 messages of 4 MB were refused within 25 ms.

**Cause.** The receiver took the slow sender's bottleneck for its own link's capacity. Only another host's data could correct the estimate, and the estimate refused that data.

**Fix.** When a message of another host is still waiting at a review of the announcements, an estimate that was measured with a single host is dropped. That alone passed only the first
burst: its queue marked the estimator as having seen several hosts, and so the next estimate too. An estimate far below an earlier rate is now attributed to the hosts of its own samples.

**Cost.** A link that really is slow is measured once more, with both hosts.

**Test.** `slow_sender_causes_no_refusal_of_another_hosts_messages` and `a_slow_hosts_rate_stays_foreign_after_a_burst_of_a_fast_one`, in virtual time.
