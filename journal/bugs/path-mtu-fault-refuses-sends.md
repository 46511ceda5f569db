# A brief fault that lets some messages pass refuses sends

- **Found by** `tframe faults`, in seeds 2583, 52022461 and 52016212. They lower the path's MTU under a light load, and the last two pass before [the admission rule](../admission.md).
- **Symptom.** A short send was refused with `backpressure`. Nothing was lost.
- **Cause.** Some receipts still arrive, probably those of small packets, so the rule sees a slow, growing queue and not a pause. At the first refusal the last two seeds had 30 and 28 messages queued, at 142 and 46 receipts a second.
- **Fix.** Fewer than 64 queued messages start refusals only if they would expire. The least was 8. Under a heavier load, [a slowdown starts no refusals for 400 ms](../admission.md#a-slowdown-is-a-fault-first). The first wait is longer
  when hundreds of senders share a slow reader, which was not measured.
- **Test.** `lower_path_mtu_refuses_no_send`.
