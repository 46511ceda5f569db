# Reverse traffic defeated the MSS limit

- **Found by** a model-run test of [the fix for MTU black holes](stream-defeats-mtu-probing.md).
- **Symptom.** On kernel TCP, with packets over 1,400 bytes dropped, an initiator's send of 3,000 bytes timed out while its peer sent it 3 or 20 short messages per second (10 of 10 runs; 0 of 5 without them). aa69945 fails too.
- **Cause.** The responder detects each stall and resets the stream, but the initiator redials. It counted a reset as a stall only if it had received nothing for 500 ms, so no dial got the MSS limit.
- **Fix.** A reset counts if the stream is 500 ms old, which is the earliest that the peer can find it stalled.
- **Cost.** If two streams in a row are reset for another reason, the second at an age of 0.5 to 1 s, the third keeps an MSS of 1,024.
- **Tests.** `test_stream_with_reverse_traffic_passes_an_mtu_black_hole` in `checker/tests/test_long_fallback.py`, and `mss_is_limited_after_the_peer_has_reset_two_streams_on_which_it_was_sending`.
