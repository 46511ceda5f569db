# A flow leaves a failed path late (partly open)

- **Found by** `tframe scenario failure`.
- **Symptom.** After a dead spine link or a firewall's flush, the victims recovered in 620 to over 970 ms, against a target of 25.
- **Fix.** [Flow pings and an early redial](../leaving-a-failed-path.md), and a [paced backlog](../draining-a-backlog.md). `black-hole`, `firewall-flush` and `failover` recover in 9 to 15 ms.

## What remains

- **`syn-limit`.** A replacement takes two pings and a dial, and the target allows two SYNs per pair. A dial that the limit drops eight times then waits for the ordinary timeouts. `flows_recover_within_25_ms_of_what_a_syn_limit_allows` is the expected failure.
- **`firewall-flush` on 800 hosts.** All 47,104 flows are replaced, and no SYN goes unanswered. But 32% of the victims are late after 10 ms, 18% after 30 and 8% after 100, and the admission rule refuses 1,419 sends.
  It is not traced. Each of the 64 inside hosts has all its 736 outside flows to catch up on. On 128 hosts the case passes, so it has no test: `tframe scenario failure --case firewall-flush --hosts 800 --engines 6` takes 20 GiB.
- **`lossy-spine`.** A flow moves only after 18 losses and its current long messages, so over 1% of the victims are late in single milliseconds. The small case meets the target by chance, so no test expects the failure.
- **All ping ports on the dead path.** A flow pings from the eight connection ports, less its own. If all seven hash onto the dead link, it waits 400 ms for its stall timeout. That happened in 1 of 21 seeds, and later in 1 of 14, of `tframe scenario failure --small --case black-hole`, which has four spines. More ports would fix it; no test expects the failure, because the seed changes with the timing.
- **Needless replacements.** When 1,000 peers overflow one server's only receive queue, about 2% of their flows are replaced (`tframe scenario hashing --case one-queue-forwarded --seed 2`).
