# An overstated link rate raises the latency of a host with several engines (open)

- **Found by** `tframe sim --hosts 8 --device ring --duration-ms 60 --stated-gbps 250`, on links of 25 Gb/s.
- **Symptom.** The short p99 is 40 µs, against 21 with the right rate, and 26 at 0910a548.
- **Cause.** Engines [update the link's shared state in steps](../../journal/shared-link-state.md) of 2 µs at the stated rate, which are then 20 µs of the real link.
- **Attempt.** A step of at most one burst gave 27 µs. It is not applied, because one run at 100 Gb/s then had 56 µs, and it was not checked further.
- **Test.** `tenfold_stated_rate_costs_several_engines_little_latency` is expected to fail.
