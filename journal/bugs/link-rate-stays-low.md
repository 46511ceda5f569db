# A link's estimate stays low after a slow period

- **Found by** a model-run test of the limits.
- **Symptom.** A link has 200 Mb/s for 2 s, and no limit afterwards. On a machine with 10 to 30% steal time, 73 to 91% of the calls were refused for the remaining 14 s. With 30% steal time, a quarter of a load of 56% was refused on a constant link.
- **Cause.** The sender paces at its estimate and the receiver grants at its own, so each hid a faster link from the other's probes, which lasted two samples. A pause spoiled most of the rest, and a probe needed 32 samples without one. A few late wake-ups also looked like a standing queue, which lowered the estimate and kept it from expiring.
- **Fix.** A probe near a pause, and one in eight of a downlink, lasts until a queue stands or the demand ends. A sample with a pause counts towards the next probe, and neither lowers nor renews the estimate. [The options and their costs](../stalls.md#the-links-estimate).
- **Test.** `link_estimate_recovers_between_processes_that_wake_up_late` and `two_estimates_in_series_find_a_faster_link_despite_pauses` and `…_without_pauses`.
