# A stream does not outlast the kernel's MTU probing (open)

- **Found by** a model-run test of middleboxes, on real processes.
- **Symptom.** A path dropped packets over 1,400 bytes without ICMP, and both hosts had `net.ipv4.tcp_mtu_probing = 1`. On kernel TCP, every send of 3,000 bytes timed out after 20 s, also at aa69945. A plain connection transferred 300 kB in under 7 s, and framed pairs were not affected.
- **Cause,** not traced. A silent stream is replaced after 500 ms, before the kernel lowers its MSS, and each new socket starts with the full MSS.
- **No fix was tried.** A stream that replaces a stalled one could set a lower `TCP_MAXSEG`.
- **Test.** `test_stream_outlasts_the_kernels_mtu_probing` in `checker/tests/test_long_fallback.py` is an expected failure.
