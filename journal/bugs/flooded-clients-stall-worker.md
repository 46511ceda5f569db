# Many floods of scattered numbers stop a daemon's worker

Open.

- **Found by** a model-run test with faulty peers, on real processes.
- **Symptom.** Peers on kernel TCP send probes with random, non-adjacent numbers without pause to 8 clients of one worker. 30 of 80 sends to a ninth client fail at their timeout of 2 s. With 4 flooded clients none fails. A correct peer cannot send such a flood, because its budgets limit its open messages.
- **Cause.** A round is bounded by bytes and not by work. One read of 256 KiB holds 43,000 such frames and takes about 40 ms, so a round with 8 of them is about as long as the lease of 300 ms.
- **Attempt.** [One read per stream and pass](stream-floods-lengthen-daemon-rounds.md) made a round linear in the number of floods. Before, 4 floods of the cheapest frames sufficed. Smaller reads would only raise the number, and slow every long message in fallback. A fix needs a time budget per client and round, with an engine that can stop within a record; it was not built.
- **Test.** `test_floods_of_scattered_numbers_fail_no_send_to_another_client` in `checker/tests/test_daemon_floods.py`, an expected failure in `checker/run full`.
