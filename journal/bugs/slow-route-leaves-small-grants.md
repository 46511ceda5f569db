# Long messages to many peers stay slow after a slow route (open)

- **Found by** a model-run test of congested routes.
- **Symptom.** One endpoint sent 4 MiB to each of 90 peers over a 200 kb/s route, which became 1 Gb/s after 10 s. With all processes on three or four cores, 41 to 80 sends timed out at 30 s in 5 of 7 runs, embedded and attached. The link then carried 2 to 8 MB/s. At aa69945, 56 timed out in one run.
- **Controls.** No send failed with up to 30 peers (6 runs), without the slow period (1 run), or with a separate core for the sender (2 runs).
- **Cause,** partly traced. In a capture, a receiver granted one segment at a time, and the sender answered each grant after about 70 ms. Each segment took three or four further packets, and one core was saturated. Probably the receivers take the sender's delay for a queue and keep their windows small, while the cost of so many small grants sustains that delay. A low estimate of the sender's capacity was not ruled out.
- **No fix was tried,** and it was not reproduced in virtual time.
- **Test.** `test_long_messages_to_90_peers_finish_after_a_slow_route` in `checker/tests/test_slow_route.py` is an expected failure of `checker/run full`.
