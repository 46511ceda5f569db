# Recovery during an overload took over a second

- **Found by** `tframe faults`, in 3 of the seeds 24,000,000 to 24,199,999.
- **Symptom.** Each schedule overloads a 100 Mb/s link behind a switch with a 16 MB queue, and ends with a firewall flush or heavy loss. One pair's first delivery came 1.00 to 1.25 s after the last fault, against a promise of 1 s.
- **Wrong guess.** The handshake waited in the switch's queue. In a trace of seed 24180645, that queue was empty soon after the flush, and the handshake took 2 ms.
- **Cause.** The queue had raised the flows' probe timeouts to 300 to 400 ms. A stall needs three timeouts and the wait after the last, so the dead flows were kept for 1.15 s. No sample could lower the estimate meanwhile.
- **Fix.** Only the first timeout waits for the queue. Each later one takes at most 100 ms plus two minimum round trips, or half the smoothed round trip, so the first probe still has 1.5 round trips to be answered.
  Behind a queue of 150 ms, a flow stalls after 0.6 s instead of 1.3.
- **Limit.** Behind a queue of over about 300 ms, the first timeout and the wait for its probe still take a second.
- **Tests.** `queue_before_a_block_delays_the_stall_only_once` forces the order of events. `overloaded_pair_recovers_within_a_second` runs the three seeds.
