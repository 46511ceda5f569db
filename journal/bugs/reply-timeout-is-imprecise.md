# A reply's timeout misses its call's deadline (open)

- **Found by** `tframe faults` seed 30132654, and by the history check's `daemons` and `lossy_paths` scenarios with seed 11.
- **Symptom.** In that seed, a reply whose request had waited 0.8 s failed as `timeout` about 130 ms after its call's deadline. In seed 30173258 with `--tls`, one failed as `unreachable` 94 ms after it. On starved cores, 15 replies in 2.9 million sends failed early; the listed ones by 11 to 22 ms. Each listed one had the delivery `unknown`.
- **Cause.** Not traced. The server [estimates the deadline](reply-times-out-early.md) from echoes of the caller's clock, and delays make that estimate loose.
- **Test.** `reply_to_a_delayed_request_times_out_with_its_call` is the expected failure. The early case has none.
