# A pause that had just ended delayed another peer's fallback

- **Found by** a model-run test of the [fix for slow peers](slow-peer-delays-other-fallback.md).
- **Symptom.** A firewall dropped the pings to a server. If it began to drop framed segments 0.1 s after another peer had resumed, the fallback took 1.95 to 1.98 s. No send failed.
- **Cause.** The paused peer had been that second's canary, and its late answer postponed the blocked flow's test connection by 1 s. It then extended the blocked handshake by 300 ms.
- **Fix.** Late answers postpone no test. They lower the rate of tests to one per 200 ms and engine, for the first second of each flow's wait. A prompt offer on a test connection shows that the pings to that address are filtered, so its next handshake is not extended. The fallback took 0.63 to 0.64 s in five runs.
- **Cost.** Among slow peers, an engine opens up to five more test connections a second.
- **Test.** `test_earlier_pause_of_another_peer_delays_no_fallback[0.1]` in `checker/tests/test_stopped_peers.py` (1.97 s without the fix).
