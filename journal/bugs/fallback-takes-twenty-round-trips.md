# The fallback of a distant pair takes over a second (open)

- **Found by** a model-run test of connections.
- **Symptom.** A firewall starts to drop the framed segments of a connected pair. The next message takes 0.65 s at a round trip of 20 ms, 1.2 s at 60 ms, 1.7 to 3.9 s at 80 ms and 10.6 s at 250 ms, where sends time out.
- **Cause.** The steps have no common deadline: the stall, a framed redial whose verification waits three round trips and then for pings, and the dial for the stream. The assertions in `timeouts.rs` assume a round trip of 0. From 100 ms on, the timeouts of a slow network add to that.
- **Possible fix.** After a stall with a distant peer, dial the stream at once, and let a probe restore framing.
- **Test.** `fallback_takes_under_a_second_at_a_round_trip_of_80_ms`, an expected failure.
