# Long messages to many peers stayed slow after a slow route

- **Found by** a model-run test of congested routes.
- **Symptom.** One endpoint sent 4 MiB to each of 90 peers over a 200 kb/s route, which became 1 Gb/s after 10 s. With all processes on three or four cores, 41 to 80 sends timed out at 30 s in 5 of 7 runs, embedded and attached. The link then carried 2 to 8 MB/s. At aa69945, 56 timed out in one run.
- **Controls.** No send failed with up to 30 peers (6 runs), without the slow period (1 run), or with a separate core for the sender (2 runs).
- **Cause,** partly traced. In a capture, a receiver granted one segment at a time, and the sender answered each grant after about 70 ms. Each segment took three or four further packets, and one core was saturated. Probably the receivers take the sender's delay for a queue and keep their windows small, while the cost of so many small grants sustains that delay. A low estimate of the sender's capacity was not ruled out.
- **Fix.** None was made for it, and it was not reproduced in virtual time. On three cores of one machine, f4fef28 failed 67 and 73 of the 90 sends in two runs, and 0910a548 and later code failed none in seven. The change
  between them that addresses the cause above is that [a busy sender keeps its window](../steady-state-latency.md#a-busy-sender-keeps-its-window), but the commits were not bisected.
- **Test.** `test_long_messages_to_90_peers_finish_after_a_slow_route` in `checker/tests/test_slow_route.py`, in `checker/run full`.
