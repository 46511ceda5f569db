# A stream did not outlast the kernel's MTU probing (fixed)

- **Found by** a model-run test of middleboxes, on real processes.
- **Symptom.** A path dropped packets over 1,400 bytes without ICMP, and both hosts had `net.ipv4.tcp_mtu_probing = 1`. On kernel TCP, every send of 3,000 bytes timed out after 20 s, also at aa69945. A plain connection transferred 300 kB in under 7 s, and framed pairs were not affected.
- **Cause.** A silent stream is replaced after 500 ms, before the kernel lowers its MSS, and each new socket starts with the full MSS.
- **Fix.** If a stream stalls and its replacement does so within 1 s, with no failed dial between them, the next dial sets `TCP_MAXSEG` to 1,024. That covers both directions, and needs no MTU probing. 300 kB then took 1.4 to 2.0 s in 7 of 8 runs, and 7.2 s in one with blocked framing.
- **Cost.** The connection keeps the smaller segments, also if two pauses of the peer caused the stalls.
- **Attached endpoints** get the limit in the daemon's `Dial` message.
- **Limit.** A path MTU below 1,064 bytes is not covered. [Reverse traffic](reverse-traffic-defeats-mss-limit.md) needed another fix.
- **Tests.** `test_stream_outlasts_the_kernels_mtu_probing` in `checker/tests/test_long_fallback.py`, and `mss_is_limited_only_after_a_replacement_stream_has_stalled_at_once`. `test_attached_clients_stream_passes_an_mtu_black_hole` covers the daemon.
