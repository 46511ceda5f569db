# Long messages fail at 80% of 100 Mb/s (open)

**Found by** a run on 16 machines ([fleet-runs.md](../fleet-runs.md)): 52 of 2,063 long calls failed, against 1 with tuned TCP. `tframe sim --hosts 16 --link-gbps 0.1 --stated-gbps 0 --engines 1 --duration-ms 30000`
fails 39 of 3,285 long messages, all but one as `backpressure` with delivery `no`.

**Cause.** A 4 MiB message takes 0.36 s of such a link, so a few that coincide saturate it for seconds. Shorter messages go first, and a trace shows that every refused message had over 1 MB and had waited 4.5 s of its 5 s.
Nearly all were refused on a saturated link. Why the attempts below gain so little is not established; the senders also order their granted bytes shortest first.

| Attempt, simulated, cumulative | Failed |
| --- | --- |
| None | 39 |
| The service rate is measured over an eighth of the timeout, a lower capacity needs 24 samples, and after a sixth of its timeout a message ranks as 256 KiB at its receiver | 37 |
| Old messages never yield to recent ones | 32; 31 without the rank |
| They yield, and rank as 64 KiB after a twentieth of the timeout | 33 |

On 8 hosts for 20 s, 10 messages failed. Aging the priorities of senders and receivers 20, 80 and 160 times faster failed 11, 15 and 23. With 20 times and no yielding, 4 failed; without yielding or the check of spare time, 6.

None was kept. [Starting fewer messages at once](link-overload-long.md) gained nothing either: seeds 1 and 2 fail 41 and 44, against 36 and 44 without its factor. A prototype whose grants carried that rank, with a reworked grant controller, failed at most one in the simulator, but still 29 on the 16 machines.

In the test's own run, all eight refused messages had yielded to recent ones on a saturated downlink. Without yielding, 4 failed; with 20 times faster aging too, 2; and in nearly the order of arrival, 4 again, at a p99 of 4 s
for messages of 64 KiB. So no order that was tried carries that run, and a fix probably has to lower the overhead of short messages, which take 1.5 packets each.

**Test.** `no_message_fails_at_80_percent_of_100_mbps` is the expected failure, in virtual time.
