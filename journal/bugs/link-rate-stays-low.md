# A link's estimate stays low after a slow period (open)

- **Found by** a model-run test of the limits.
- **Symptom.** A link has 200 Mb/s for 2 s, and no limit afterwards. On a machine with 10 to 30% steal time, 73 to 91% of the calls were refused for the remaining 14 s. With 30% steal time, a quarter of a load of 56% was refused on a constant link.
- **Cause.** A late wake-up looks like a standing queue, which keeps the estimate from expiring. A probe needs samples above 91% of the estimate, and the pacer gives no credit for a late wake-up, so the sender never reaches that.
- **Possible fix.** Let a sample that the pacer or the grants have limited count as having reached the estimate, and probe on a timer while a backlog waits.
- **Test.** `link_estimate_recovers_between_processes_that_wake_up_late`, an expected failure.
