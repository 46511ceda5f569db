# Floods to a few clients stopped a daemon's other clients

- **Found by** a model's trace of one run in which [scattered numbers](scattered-numbers-stall-engine.md) delayed another client by 1.36 s.
- **Symptom.** Peers on kernel TCP sent duplicate probes without pause to 4, 8 or 16 clients of one worker. Every send to a further client failed, on idle cores. One or two such peers failed none.
- **Cause.** A late pass reads for as long as it is late. In the daemon that time includes the other clients' passes, so with three or more streams that never run empty, each pass lengthened the next, up to 256 reads of 256 KiB.
- **Fix.** In the daemon, a pass does not return to a stream from which it has read 192 KiB. It still reads all other streams, so none appears silent after a pause. An embedded `Poller` is unchanged, because it may be polled rarely.
- **Result.** The longest time without a confirmation, with a send every 50 ms and a timeout of 2 s:

  | Flood | Before | After |
  | --- | --- | --- |
  | Duplicates to 4, 8 and 16 clients | Every send failed | 0.06, 0.10 and 0.14 s |
  | 3 MB of scattered numbers to 1 client | 0.08 to 0.30 s (18 runs) | 0.13 to 0.17 s (3 runs) |
  | The same to 4 and 8 clients | 1.17 and 2.66 s | 0.23 and 0.31 s |
  | The same to 1 client, with 24 busy loops on the four cores | 2.4 to 3.4 s, and 6 to 25 sends failed (5 runs) | 1.1 to 1.5 s, and none failed (3 runs) |

  The work per frame is bounded: 565,000 scattered probes take 0.33 to 0.50 s of CPU with or without the busy loops, and about 0.5 s in random order. In the last row the worker waited 2 to 3 s for a core. [Many such floods](flooded-clients-stall-worker.md) still stop a worker.
- **Cost.** A stream gets at most 448 KiB per round of its worker. The effect on throughput was not measured.
- **Test.** `test_floods_of_duplicates_fail_no_send_to_another_client` in `checker/tests/test_daemon_floods.py`.
