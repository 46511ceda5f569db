# Two close starts were misordered

- **Found by** the fault simulator, in seed 22011006.
- **Symptom.** Two processes of one name started 0.64 ms apart, with equal tokens and a round trip of 2 ms. The later one was told *superseded*.
- **Cause.** The midpoints of two overlapping measurements decided. But a flow's handshake takes two round trips after the hello, and the age is read after a quarter or three quarters of that. So its midpoint was off by half a round trip against an echo's.
- **Fix.** The estimate uses those positions.
- **Limit.** Unequal delays in the two directions can still misorder starts that are less than two round trips apart. No exchange of timestamps can measure that difference; a fencing token removes the guess.
- **Test.** `later_start_wins_within_one_round_trip`.
