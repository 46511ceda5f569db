# `doctor` missed an MTU black hole on the return path

- **Found by** a model-run test of [an earlier fix](doctor-fallback-black-hole.md).
- **Symptom:** With packets above 1,300 bytes dropped only from the peer, the `kernel tcp` check passed, while 5,000 bytes from the peer timed out.
- **Cause:** A probe travels one way, and no frame asks a peer for a long answer on a stream.
- **Failed attempt:** The peer sent 10,000 bytes of padding before the receipt of a long probe. The check still passed: the stalled stream was replaced after 0.7 s, and the new one carried the receipt alone.
- **Fix:** With that padding, the check fails if the probe needs a new connection. It takes no new frame. The probe has 20 KiB instead of 256, so that a slow link does not exceed its timeout.
- **Cost:** A peer with protocol version 3 sends no padding, so the verdict still names only the direction towards the peer.
- **Test:** `test_doctor_finds_a_black_hole_on_the_return_path` in `checker/tests/test_tools.py`.
