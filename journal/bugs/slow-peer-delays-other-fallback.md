# One peer's pauses delayed another peer's fallback

- **Found by** a model-run test of the fixes to fallback.
- **Symptom.** A firewall dropped the pings to a server, and then its framed segments. While an unrelated peer paused for 0.8 s every 2 s, the fallback took 5.45 s and a send failed, in 3 of 3 runs.
- **Cause.** For 5 s after any late answer to a ping, silence at every address counted as slowness. The blocked handshake waited for its whole timeout, and no stalled flow tested its peer.
- **Fix.** If an address has answered no ping, the late answers of others extend a handshake with prompt hellos by only 300 ms, and postpone a stalled flow's test by only 1 s. The fallback takes 0.85 s.
- **Cost.** In an overloaded fleet, a peer that stops for over 400 ms just after a prompt hello counts as one blocked handshake.
- **Test.** `test_earlier_pause_of_another_peer_delays_no_fallback` in `checker/tests/test_stopped_peers.py` (4.0 s without the fix). It does not cover the postponed test connection.
