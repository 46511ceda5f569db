# A pause delayed the next retransmission by 3 s

- **Found by** the fault simulator: seed 21013204, one of 200,000 new ones.
- **Symptom.** A process resumed after 1.2 s, and its peer had been replaced meanwhile. It sent nothing on the dead flow for 3 s, so it noticed neither the stall nor the successor's RST, and a message timed out.
- **Cause.** A round-trip sample is limited to twice the probe timeout. But each acknowledgment that had waited during the pause gave such a sample, and multiplied the limit for the next.
- **Fix.** After one sample above the limit, further ones count only for segments that were sent since.
- **Cost.** If the round trip really jumps beyond the limit, the estimate follows by one such step per round trip, and not per acknowledgment. Eight bytes per flow.
- **Tests.** `acknowledgments_that_wait_for_a_pause_count_as_one_late_round_trip` and `pause_delays_no_retransmission`.
