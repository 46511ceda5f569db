# A late poll reports few timeouts

**Symptom.** On two of 500 machines, whose loops ran about six times a second, 293 outcomes came up to 1.9 s after their timeout.

**Cause.** A pass ran the timers of 32 peers, so that an engine with a backlog would not retransmit what the waiting packets acknowledge. A late
pass caught up on its input but not on its timers. With 499 peers a round took 16 passes, which delayed retransmissions, lease renewals and dials equally.

**Fix.** A late pass that has read all of its input runs all expired timers. One that has not runs a batch of timers for each batch of packets.
A pass that is on time keeps the limit, because the next follows at once. A thread that is suspended inside a transmission also makes its pass late.
The test is `late_poll_reports_the_timeouts_of_all_peers`.
