# Reverse traffic defeats the MSS limit (open)

- **Found by** a model-run test of [the fix for MTU black holes](bug-stream-defeats-mtu-probing.md).
- **Symptom.** On kernel TCP, with packets over 1,400 bytes dropped, an initiator's send of 3,000 bytes timed out while its peer sent it 3 or 20 short messages per second (10 of 10 runs; 0 of 5 without them). aa69945 fails too.
- **Cause** (from counters and the code). The responder detects each stall and ends the stream, but the initiator redials. It counts a stall only if it has received nothing, so no dial gets the MSS limit.
- **Attempts.** None. A reset stream with long unacknowledged bytes could count as stalled.
- **Test.** `test_stream_with_reverse_traffic_passes_an_mtu_black_hole` is an expected failure.
