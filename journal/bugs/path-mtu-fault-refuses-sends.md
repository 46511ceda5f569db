# A brief fault that lets some messages pass refuses sends (open)

- **Found by** `tframe faults`, in 2 of 50,000 new seeds: 52022461 and 52016212. Both lower the path's MTU under a light load, and both pass before [the admission rule](../admission.md).
- **Symptom.** A short send is refused with `backpressure`. Nothing is lost.
- **Cause.** Some receipts still arrive, probably those of small packets, so the rule sees a slow, growing queue and not a pause. At the first refusal the seeds have 30 and 28 messages queued, at 142 and 46 receipts a second.
- **Possibly the same.** The history check on shared cores saw 64 and 40 refusals without a fault (seed 31). They are untraced; a reader that is short of CPU is an overload to this rule.
- **No fix was tried.** The least queue that starts refusals is 8 messages. A higher one would pass these seeds, and lengthen the wait when hundreds of senders share a slow reader.
- **Test.** `lower_path_mtu_refuses_no_send` is the expected failure.
