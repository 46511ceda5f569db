# A slow stream was reset while it made progress

- **Found by** a model-run test of networks and names, on real processes.
- **Symptom.** 4 MiB on kernel TCP at 3 Mb/s, which needs 12 s, timed out after 30 s in 3 of 3 runs.
- **Cause.** The receiver of a long message wrote nothing, and the sender's urgent token queued behind the message. After 500 ms the stream counted as stalled, and the message restarted.
- **Fix.** A side that has received bytes for 80 ms without writing sends a record of padding. Part of a record counts as progress too.
- **Cost.** One small record per 80 ms of such a transfer. The receiver needs the fix: 2 MiB at 3 Mb/s to one without it timed out in 2 of 2 runs.
- **Test.** `test_slow_stream_is_not_reset_while_it_makes_progress` in `checker/tests/test_long_fallback.py`.
