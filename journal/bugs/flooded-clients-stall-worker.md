# Many floods of scattered numbers stopped a daemon's worker

Fixed.

- **Found by** a model-run test with faulty peers, on real processes.
- **Symptom.** Peers on kernel TCP send probes with random, non-adjacent numbers without pause to 8 clients of one worker. 30 of 80 sends to a ninth client fail at their timeout of 2 s. With 4 flooded clients none fails. A correct peer cannot send such a flood, because its budgets limit its open messages.
- **Cause.** A round is bounded by bytes and not by work. One read of 256 KiB holds 43,000 such frames and takes about 40 ms, so a round with 8 of them is about as long as the lease of 300 ms.
- **Attempt.** [One read per stream and pass](stream-floods-lengthen-daemon-rounds.md) made a round linear in the number of floods. Before, 4 floods of the cheapest frames sufficed. Smaller reads would only raise the number, and slow every long message in fallback.
- **Fix.** A client whose pass has taken over 2 ms is slow for a second. The slow clients share 2 ms of each round in rotation, so another client waits for about one slow pass, whatever their number.
- **Rejected.** An engine that can stop within a record would burden the fast path. Suspending a slow client in proportion to its pass would idle the worker, and punish a client in whose pass the daemon was preempted.
- **Test.** `test_floods_of_scattered_numbers_fail_no_send_to_another_client` in `checker/tests/test_daemon_floods.py`, in `checker/run full`.
