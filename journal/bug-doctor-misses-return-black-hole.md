# `doctor` misses an MTU black hole on the return path

Open.

- **Found by** a model-run test of [an earlier fix](bug-doctor-fallback-black-hole.md).
- **Symptom:** With packets above 1,300 bytes dropped only from the peer, the `kernel tcp` check passed, while 5,000 bytes from the peer timed out.
- **Cause:** A probe travels one way, and no frame asks a peer for a long answer on a stream.
- **So far:** The verdict names its direction. A framed handshake has a full-size record each way, so the framing check warns of reduced segments and asks for a check at the peer. With `--tcp-only` nothing shows. A fix needs a new frame, which was not built.
- **Avoiding it:** Run `doctor` on both hosts.
- **Test:** `test_doctor_finds_a_black_hole_on_the_return_path` in `checker/tests/test_tools.py` is an expected failure.
